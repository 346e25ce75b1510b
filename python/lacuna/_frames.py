"""The API's documents as frames, with a row for each cell."""

import warnings
from collections.abc import Iterable, Mapping, Sequence
from itertools import chain
from typing import Any, Literal

import pandas as pd

from lacuna._connection import Document, milliseconds

_SHARES = ("seconds", "reporting", "off", "lost", "unknown", "coverage", "may_fill", "given_up")
_NARROWING = ("lower_rises", "upper_falls")


def _times(times: Iterable[int | None], tz: str | None) -> pd.Series:
    return pd.to_datetime(pd.Series(list(times), dtype="Int64"), unit="ms", utc=True).dt.tz_convert(tz or "UTC")


def _floats(figures: Iterable[float | str]) -> pd.Series:
    """The API spells what is not finite as "NaN", "Infinity" and "-Infinity", which float reads."""
    return pd.Series(list(map(float, figures)), dtype="float64")


def _joined(items: Sequence[Document], name: str) -> list[Any]:
    return list(chain.from_iterable(item[name] for item in items))


def _frame(
    columns: Mapping[str, pd.Series],
    document: Document,
    labels: Sequence[Mapping[str, str]] = (),
    names: Iterable[str] = (),
    repeat: int = 1,
) -> pd.DataFrame:
    """Puts a column for each label before the others, and the document's plain fields into attrs."""
    first: dict[str, pd.Series] = {}
    for name in names:
        column = name
        while column in columns or column in first:
            column = "label_" + column
        values = pd.Series([group.get(name, "") for group in labels], dtype="object")
        first[column] = values.repeat(repeat).reset_index(drop=True)
    frame = pd.DataFrame({**first, **columns})
    bulky = ("series", "sources", "groups", "silent", "machines", "times", "edges", "askers", "slow")
    frame.attrs = {name: value for name, value in document.items() if name not in bulky}
    return frame


def _warn_of_spelling(document: Document) -> None:
    """Other warnings tell of missing readings, as the frame does. All are in its attrs."""
    for warning in document.get("warnings", []):
        if "spelling" in warning:
            warnings.warn(warning, stacklevel=4)


def _edges(answer: Document) -> list[int]:
    if "edges" in answer:
        return list(answer["edges"])
    step = milliseconds(answer["step"])
    return [*range(answer["from"], answer["to"], step), answer["to"]]


def cells(answer: Document, by: Sequence[str], tz: str | None) -> pd.DataFrame:
    series, edges = answer["series"], _edges(answer)
    observed = _floats(_joined(series, "observed"))
    counts = {name: pd.Series(_joined(series, name), dtype="int64") for name in ("stored", "missing", "in_tail")}
    complete = counts["missing"] == 0
    columns = {
        "start": _times(edges[:-1] * len(series), tz),
        "end": _times(edges[1:] * len(series), tz),
        "value": observed.where(complete),
        "lower": _floats(_joined(series, "lower")),
        "upper": _floats(_joined(series, "upper")),
        "complete": complete,
        "observed": observed,
        **counts,
    }
    if "then" in answer:
        columns["coverage"] = _floats(_joined(series, "coverage"))
    if "good_enough" in answer:
        columns["good_enough"] = pd.Series(_joined(series, "good_enough"), dtype="bool")
    if any(s.get("unseen") for s in series):
        columns["unseen"] = pd.Series([s.get("unseen", False) for s in series for _ in edges[1:]], dtype="bool")
    _warn_of_spelling(answer)
    return _frame(columns, answer, [s["labels"] for s in series], by, len(edges) - 1)


def points(evaluation: Document, tz: str | None, certain: bool = False) -> pd.DataFrame:
    series, times = evaluation["series"], evaluation["times"]
    missing = pd.Series(_joined(series, "missing"), dtype="int64")
    presence = pd.Series(_joined(series, "presence"), dtype="object")
    columns = {
        "time": _times(times * len(series), tz),
        **{name: _floats(_joined(series, name)) for name in ("value", "lower", "upper")},
        "complete": (missing == 0) & (presence == "certain"),
        "presence": presence,
        "missing": missing,
    }
    if any("estimate" in s for s in series):
        columns["estimate"] = _floats(chain.from_iterable(s.get("estimate", ["NaN"] * len(times)) for s in series))
    if "good_enough" in evaluation:
        columns["good_enough"] = pd.Series(_joined(series, "good_enough"), dtype="bool")
    _warn_of_spelling(evaluation)
    labels = [s["labels"] for s in series]
    frame = _frame(columns, evaluation, labels, sorted(set(chain.from_iterable(labels))), len(times))
    return frame[presence == "certain" if certain else presence != "absent"].reset_index(drop=True)


def _flattened(run: Document) -> Document:
    """Gives a run of scrapes a time, a value and labels for each sample."""
    if "scrapes" not in run:
        return run
    samples = list(chain.from_iterable(run["scrapes"]))
    return {
        "times": [time for time, scrape in zip(run["times"], run["scrapes"]) for _ in scrape],
        "values": [sample["value"] for sample in samples],
        "labels": [{"__name__": sample["metric"], **sample["labels"]} for sample in samples],
    }


def readings(document: Document, tz: str | None) -> pd.DataFrame:
    owners: list[Document] = []
    runs: list[Document] = []
    for source in document["sources"]:
        own = [_flattened(run) for run in source["runs"]]
        owners += [source] * sum(len(run["values"]) for run in own)
        runs += own
    columns = {
        **_naming(owners),
        "time": _times(_joined(runs, "times"), tz),
        "value": _floats(_joined(runs, "values")),
        "source_complete": pd.Series([source["missing"] == 0 for source in owners], dtype="bool"),
    }
    if not any("labels" in run for run in runs):
        return _frame(columns, document)
    labels = list(chain.from_iterable(run.get("labels", [{}] * len(run["values"])) for run in runs))
    return _frame(columns, document, labels, sorted(set(chain.from_iterable(labels))))


def _naming(sources: Sequence[Document]) -> dict[str, pd.Series]:
    names = ("machine", "target") if any("target" in source for source in sources) else ("machine",)
    return {name: pd.Series([source.get(name, "") for source in sources], dtype="object") for name in names}


def holes(answer: Document, tz: str | None) -> pd.DataFrame:
    rows = [
        (source, hole)
        for source in answer["sources"]
        for hole in sorted(source.get("gaps", []) + source.get("tails", []), key=lambda h: int(h["from"]))
    ]
    columns = {
        **_naming([source for source, _ in rows]),
        "hole": pd.Series(["gap" if "first" in h else "tail" for _, h in rows], dtype="object"),
        "start": _times((h["from"] for _, h in rows), tz),
        "end": _times((h.get("to") for _, h in rows), tz),
        "readings": pd.Series([h["last"] - h["first"] + 1 if "first" in h else None for _, h in rows], dtype="Int64"),
    }
    return _frame(columns, answer)


def shares(report: Document, by: Sequence[str]) -> pd.DataFrame:
    _warn_of_spelling(report)
    groups = report["groups"]
    columns = {
        "sources": pd.Series([g["sources"] for g in groups], dtype="int64"),
        **{name: _floats(g[name] for g in groups) for name in _SHARES},
        "silent": pd.Series([g["silent"] for g in groups], dtype="int64"),
        **{name: _floats(g[name] for g in groups) for name in _NARROWING},
    }
    columns["lower"] = columns["reporting"] + columns["lost"]
    columns["upper"] = columns["lower"] + columns["unknown"]
    columns["complete"] = (columns["coverage"] == 1) & (columns["lost"] + columns["unknown"] == 0)
    return _frame(columns, report, [g["labels"] for g in groups], by)


def silent(report: Document, tz: str | None) -> pd.DataFrame:
    sources = report["silent"]
    columns = {
        **{name: pd.Series([s[name] for s in sources], dtype="object") for name in ("machine", "site")},
        "since": _times((s["since"] for s in sources), tz),
        **{name: _floats(s[name] for s in sources) for name in _NARROWING},
    }
    return _frame(columns, report)


def causes(why: Document) -> pd.DataFrame:
    names = ("cause", "share", "machine_count", "sites", "machines", "what", "who", "mend")
    return _frame({name: pd.Series([cause[name] for cause in why["causes"]]) for name in names}, why)


def sites(report: Document, tz: str | None) -> pd.DataFrame:
    rows = report["sites"]
    columns = {
        **{name: pd.Series([row[name] for row in rows]) for name in ("site", "machines")},
        **{name: _times((row.get(name) for row in rows), tz) for name in ("heard", "refused")},
        **{name: pd.Series([row.get(name, "") for row in rows]) for name in ("refusal", "behind")},
        "backlog": pd.to_timedelta(pd.Series([milliseconds(row.get("backlog", "0s")) for row in rows]), unit="ms"),
        "versions": pd.Series([row.get("versions", []) for row in rows], dtype="object"),
    }
    return _frame(columns, report)


def usage(top: Document, tz: str | None) -> tuple[pd.DataFrame, pd.DataFrame]:
    def columns(rows: Sequence[Document], names: str, dtype: Literal["object", "int64"]) -> dict[str, pd.Series]:
        return {name: pd.Series([row.get(name, "") for row in rows], dtype=dtype) for name in names.split()}

    askers = {
        **columns(top["askers"], "token user", "object"),
        **{name: _floats(row[name] for row in top["askers"]) for name in ("work_seconds", "seconds")},
        **columns(top["askers"], "questions slow refused failed bytes running waiting", "int64"),
    }
    slow = {
        "time": _times((row["time"] for row in top["slow"]), tz),
        "seconds": _floats(milliseconds(row["took"]) / 1000 for row in top["slow"]),
        **columns(top["slow"], "status", "int64"),
        **columns(top["slow"], "node token user address path parameters", "object"),
    }
    return _frame(askers, top), _frame(slow, top)


def corrections(listing: Document, tz: str | None) -> pd.DataFrame:
    """A time is NaT where a correction has no such limit."""
    entries = listing["corrections"]

    def texts(*names: str) -> dict[str, pd.Series]:
        return {name: pd.Series([c.get(name, "") for c in entries], dtype="object") for name in names}

    def times(name: str) -> pd.Series:
        latest = pd.Timestamp.max.value // 1_000_000
        return _times((c[name] if 0 < c.get(name, 0) < latest else None for c in entries), tz)

    span = {"start": times("from"), "end": times("to"), "made": times("made")}
    columns = {**texts("id", "kind", "machine", "metric"), **span, **texts("reason", "token")}
    return _frame(columns, {"inventory": listing["inventory"]})


def machines(listing: Document, tz: str | None) -> pd.DataFrame:
    terms = listing["machines"]
    columns = {
        "machine": pd.Series([m["name"] for m in terms], dtype="object"),
        "term": pd.Series([m["term"] for m in terms], dtype="int64"),
        "site": pd.Series([m["site"] for m in terms], dtype="object"),
        "start": _times((m.get("since", m["start"]) for m in terms), tz),
        "end": _times((m.get("end") for m in terms), tz),
        "metrics": pd.Series([sorted(m.get("streams", {})) for m in terms], dtype="object"),
    }
    labels = [m.get("labels", {}) for m in terms]
    return _frame(columns, listing, labels, sorted(set(chain.from_iterable(labels))))
