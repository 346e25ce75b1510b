"""The questions, and how their arguments are spelled for the API."""

import operator
import os
import secrets
from collections.abc import Mapping, Sequence
from datetime import date, timedelta
from pathlib import Path
from typing import Literal, TypeAlias

import pandas as pd

from lacuna import _frames
from lacuna._connection import Connection, Document

# Text as the API takes it, Unix milliseconds, a date, or a datetime. Without an offset it is in the client's tz.
Time: TypeAlias = str | int | date
# Text such as "1h", or a timedelta.
Duration: TypeAlias = str | timedelta
# Prometheus label matchers, or the value that each label must have.
Match: TypeAlias = str | Mapping[str, str]
# How far apart bounds may lie: a number, or text such as "1%".
Tolerance: TypeAlias = float | str
# A duration, or seconds.
Wait: TypeAlias = Duration | float
Across: TypeAlias = Literal["sum", "count", "min", "max", "avg"]
Over: TypeAlias = Literal["avg", "sum", "count", "min", "max", "last"]


def _quote(text: str) -> str:
    return '"' + text.replace("\\", "\\\\").replace('"', '\\"').replace("\n", "\\n") + '"'


def _spell(value: object) -> str:
    if isinstance(value, bool):
        return str(value).lower()
    if isinstance(value, date):
        return value.isoformat()
    if isinstance(value, timedelta):
        return f"{value // timedelta(milliseconds=1)}ms"
    if isinstance(value, Mapping):
        return "{" + ",".join(f"{_quote(name)}={_quote(wanted)}" for name, wanted in value.items()) + "}"
    if isinstance(value, list):
        return ",".join(value)
    return str(value)


def _names(by: str | Sequence[str]) -> list[str]:
    return [name.strip() for name in (by.split(",") if isinstance(by, str) else by) if name]


def _goal(tolerance: Tolerance | None, wait: Wait | None) -> dict[str, object]:
    return {"tolerance": tolerance, "wait": timedelta(seconds=wait) if isinstance(wait, int | float) else wait}


class Client:
    """Asks an archive. What is left out comes from the variables that the lacuna command reads.

    `tz` is the zone of times without an offset, of calendar steps, and of the times in frames. A node gets
    `timeout` seconds to reply, and a call goes from node to node for `patience` seconds before it raises LacunaError.
    `user` names whom a service asks for: the users of one token divide its share of a busy archive.
    """

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca: str | None = None,
        tz: str | None = None,
        timeout: float = 60,
        patience: float = 10,
        user: str = "",
    ) -> None:
        if url is None:
            url = os.environ.get("LACUNA_URL") or "http://127.0.0.1:7700"
        if token is None:
            file = os.environ.get("LACUNA_TOKEN_FILE")
            if file and os.environ.get("LACUNA_TOKEN"):
                raise ValueError("LACUNA_TOKEN and LACUNA_TOKEN_FILE are both set: unset one, or pass token")
            token = Path(file).read_text(encoding="utf-8-sig") if file else os.environ.get("LACUNA_TOKEN", "")
        urls = url.split(",") if isinstance(url, str) else url
        ca = ca or os.environ.get("LACUNA_CA") or None
        self._connection = Connection(urls, token.strip(), ca, timeout, patience, user)
        self._tz = tz

    def query(
        self,
        metric: str,
        start: Time = "now-1h",
        end: Time = "now",
        *,
        step: Duration | None = None,
        match: Match | None = None,
        by: str | Sequence[str] = (),
        then: str | None = None,
        over: Over | None = None,
        across: Across = "sum",
        tolerance: Tolerance | None = None,
        wait: Wait | None = None,
    ) -> pd.DataFrame:
        """Returns a row for each group and bucket. `value` is NaN unless the row is `complete`.

        `tolerance` adds the column `good_enough`. With `wait`, `attrs["waited"]["reason"]` says why the answer came.
        """
        by = _names(by)
        options: Document = {"step": step, "then": then, "over": over, "across": across, **_goal(tolerance, wait)}
        answer = self._select("/v1/query", metric, start, end, match, by, detail="summary", **options)
        return _frames.cells(answer, by, self._tz)

    def eval(
        self,
        expr: str,
        start: Time | None = None,
        end: Time | None = None,
        *,
        step: Duration | None = None,
        time: Time | None = None,
        bound: Literal["lower", "upper"] | None = None,
        certain: bool = False,
        estimate: bool = False,
        tolerance: Tolerance | None = None,
        wait: Wait | None = None,
    ) -> pd.DataFrame:
        """Returns a row for each point of a PromQL expression: over a range, at a time, or else at present."""
        when = {"from": start, "to": end, "step": step, "time": time, "tz": self._tz}
        options: Document = {"bound": bound, "certain": certain, "estimate": estimate, **_goal(tolerance, wait)}
        return _frames.points(self._ask("POST", "/v1/eval", {"expr": expr, **when, **options}), self._tz, certain)

    def now(
        self,
        metric: str,
        *,
        match: Match | None = None,
        by: str | Sequence[str] = (),
        across: Across = "sum",
        estimate: bool = False,
        tolerance: Tolerance | None = None,
        wait: Wait | None = None,
    ) -> pd.DataFrame:
        """Returns each group's level at the newest instant whose readings were all due."""
        by = _names(by)
        self._check_labels(match, by, metric)
        parameters = {"metric": metric, "match": match, "by": by, "across": across, "estimate": estimate}
        return _frames.points(self._ask("GET", "/v1/now", {**parameters, **_goal(tolerance, wait)}), self._tz)

    def readings(
        self, metric: str, start: Time = "now-1h", end: Time = "now", *, match: Match | None = None
    ) -> pd.DataFrame:
        """Returns the stored readings. `attrs["complete"]` tells whether they are all that were taken."""
        scrapes = metric.startswith("target/") or None
        return _frames.readings(self._select("/v1/readings", metric, start, end, match, scrapes=scrapes), self._tz)

    def holes(
        self, metric: str, start: Time = "now-1h", end: Time = "now", *, match: Match | None = None
    ) -> pd.DataFrame:
        """Returns the gaps and tails that touch a range, whole."""
        answer = self._select("/v1/query", metric, start, end, match, over="count", detail="holes")
        return _frames.holes(answer, self._tz)

    def availability(
        self,
        metric: str,
        start: Time,
        end: Time = "now",
        *,
        match: Match | None = None,
        by: str | Sequence[str] = "site",
        silent_for: Duration = "1d",
    ) -> tuple[pd.DataFrame, pd.DataFrame]:
        """Returns each group's shares of time, and the machines that have long been silent."""
        by = _names(by)
        report = self._select("/v1/availability", metric, start, end, match, by, silent_for=silent_for)
        return _frames.shares(report, by), _frames.silent(report, self._tz)

    def why(self, metric: str, start: Time, end: Time = "now", *, match: Match | None = None) -> pd.DataFrame:
        """Returns a row for each cause of missing readings, the greatest first, with who can act and how."""
        return _frames.causes(self._select("/v1/why", metric, start, end, match))

    def sites(self) -> pd.DataFrame:
        """Returns a row for each site, with its last contact, backlog, refusal and producers' versions."""
        return _frames.sites(self._ask("GET", "/v1/sites", {}), self._tz)

    def machines(self, match: Match | None = None) -> pd.DataFrame:
        """Returns a row for each term of each machine."""
        self._check_labels(match, [])
        return _frames.machines(self._ask("GET", "/v1/machines", {"match": match}), self._tz)

    def corrections(self, match: Match | None = None, *, id: str | None = None) -> pd.DataFrame:
        """Returns a row for each correction of each machine, in the order in which they were made."""
        self._check_labels(match, [])
        return _frames.corrections(self._ask("GET", "/v1/corrections", {"match": match, "id": id}), self._tz)

    def void(
        self,
        match: Match,
        reason: str,
        *,
        metric: str = "",
        start: Time | None = None,
        end: Time | None = None,
        preview: bool = False,
    ) -> pd.DataFrame:
        """States, as an administrator, that nothing was due. Returns a row for each machine, all with one `id`.

        Times must be absolute. Without them the void is for all time.
        """
        self._check_labels(match, [])
        void = {"id": secrets.token_hex(8), "match": _spell(match), "metric": metric, "reason": reason}
        span = {name: self._milliseconds(time) for name, time in (("from", start), ("to", end)) if time is not None}
        if span.get("to") == 0:  # which the API takes for no end
            raise ValueError("the void would end in 1970: give a later end, or none")
        if early := [ms for ms in span.values() if 0 < ms < 10**11]:  # such as a year, or Unix seconds
            raise ValueError(f'{early[0]} as Unix milliseconds is before 1974: give a time such as "2027-01-05"')
        return self._correct("void", {**void, **span, "preview": preview})

    def reverse(self, id: str, reason: str = "", *, preview: bool = False) -> pd.DataFrame:
        """Ends a void, as an administrator. Returns a row for each of its machines."""
        return self._correct("reverse", {"id": id, "reason": reason, "preview": preview})

    def _correct(self, verb: str, sent: Document) -> pd.DataFrame:
        return _frames.corrections(self._connection.ask("POST", f"/v1/corrections/{verb}", {}, sent), self._tz)

    def _milliseconds(self, time: Time) -> int:
        if not isinstance(time, str | date):  # which pandas would take for nanoseconds
            return operator.index(time)
        if isinstance(time, str) and time.isdecimal() and len(time) not in (4, 8):  # those are a year and a date
            return int(time)
        if isinstance(time, str) and not time[:4].isdecimal():  # pandas would guess a day, or the host's zone
            raise ValueError(f'{time!r} is no absolute time: give one such as "2027-01-05T12:00"')
        stamp = pd.Timestamp(time)
        return int((stamp if stamp.tzinfo else stamp.tz_localize(self._tz or "UTC")).value) // 1_000_000

    def top(
        self, last: Duration = "5m", *, by: Literal["user", "token"] = "user"
    ) -> tuple[pd.DataFrame, pd.DataFrame]:
        """Returns, to an administrator, who has lately asked how much, and the slow questions."""
        return _frames.usage(self._ask("GET", "/v1/top", {"last": last, "by": by}), self._tz)

    def _select(
        self,
        path: str,
        metric: str,
        start: Time,
        end: Time,
        match: Match | None,
        by: Sequence[str] = (),
        **more: object,
    ) -> Document:
        self._check_labels(match, by, metric)
        selection = {"metric": metric, "from": start, "to": end, "tz": self._tz, "match": match, "by": by or None}
        return self._ask("POST", path, {**selection, **more})

    def _check_labels(self, match: Match | None, by: Sequence[str], metric: str | None = None) -> None:
        """Refuses a label that no machine has. It would count as empty, so a typing mistake would group them all."""
        if match or set(by) - {"site", "machine"}:
            self._ask("POST", "/v1/labels", {"metric": metric, "match": match, "by": list(by)})

    def _ask(self, method: str, path: str, parameters: Mapping[str, object]) -> Document:
        spelled = {name: _spell(value) for name, value in parameters.items() if value is not None}
        return self._connection.ask(method, path, spelled)
