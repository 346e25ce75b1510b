"""Runs against the cluster that TestPythonClient in e2e starts and fills. LACUNA_URL names a dead node too."""

import http.client
import math
import os
import socket
import ssl
import unittest
from collections.abc import Sequence
from datetime import date, datetime, timedelta, timezone
from unittest import mock

import pandas as pd

from lacuna import Client, LacunaError

START = datetime(2026, 1, 1, tzinfo=timezone.utc)
END = START + timedelta(hours=4)
AYR = {"site": "ayr"}
ODD = 'a "b\\c'


class ClientTest(unittest.TestCase):
    archive = Client()

    def assert_column(self, frame: pd.DataFrame, name: str, want: Sequence[object]) -> None:
        self.assertEqual([None if pd.isna(value) else value for value in frame[name]], want, name)

    def test_a_handshake_passes_the_producers(self) -> None:
        with mock.patch.object(ssl.SSLContext, "set_alpn_protocols") as named:
            Client()
        named.assert_called_once_with(["http/1.1"])

    def test_a_question_tells_its_user_and_its_timeout(self) -> None:
        sending = http.client.HTTPSConnection
        with mock.patch.object(sending, "putheader", autospec=True, side_effect=sending.putheader) as put:
            Client(user="Åsa", timeout=30).query("jobs", START, END)
        sent = {call.args[1]: call.args[2] for call in put.call_args_list}
        self.assertEqual((sent["Lacuna-User"], sent["Lacuna-Timeout"]), ("%C3%85sa", "30000"))

    def test_an_overloaded_archive_is_asked_again_only_after_a_pause(self) -> None:
        refusal = (429, b'{"error": {"code": "overloaded", "message": "busy"}}')
        with (
            mock.patch("lacuna._connection.Connection._exchange", return_value=refusal) as exchange,
            mock.patch("time.sleep") as sleep,
            mock.patch("time.monotonic", return_value=0),
            self.assertRaisesRegex(LacunaError, "overloaded"),
        ):
            Client(patience=3).machines()
        self.assertEqual(sleep.call_count, 2)
        self.assertEqual(exchange.call_count, 3)
        self.assertEqual(len({call.args[0] for call in exchange.call_args_list}), 3)

    def test_only_a_complete_cell_has_a_value(self) -> None:
        frame = self.archive.query("jobs", START, END, step=timedelta(hours=1), by="site")
        self.assert_column(frame, "site", ["ayr"] * 4 + ["bude"] * 4)
        self.assert_column(frame, "complete", [True, False, True, False] + [False] * 4)
        self.assert_column(frame, "value", [6, None, 0, None] + [None] * 4)
        self.assert_column(frame, "lower", [6, 4, 0, 0] + [0] * 4)
        self.assert_column(frame, "upper", [6, 24, 0, 40] + [math.inf] * 4)
        self.assertEqual((frame["start"][5], frame["end"][7]), (START + timedelta(hours=1), END))
        self.assertEqual((frame.attrs["complete"], frame.attrs["stored"]), (False, 5))

    def test_a_cell_that_is_good_enough_still_has_no_value(self) -> None:
        frame = self.archive.query("jobs", START, END, step="1h", match=AYR, tolerance=20)
        self.assert_column(frame, "good_enough", [True, True, True, False])
        self.assert_column(frame, "value", [6, None, 0, None])
        self.assertIs(frame.attrs["good_enough"], False)
        self.assert_column(self.archive.eval("sum(jobs) or vector(0)", time=START, tolerance="1%"), "good_enough", [False])
        last = self.archive.query("jobs", "settled-1h", "settled", match=AYR)
        self.assertEqual((last["end"][0] - last["start"][0], last["end"][0].minute % 20), (timedelta(hours=1), 0))

    def test_a_wait_says_why_it_ended_and_adds_to_the_timeout(self) -> None:
        sending = http.client.HTTPSConnection
        with mock.patch.object(sending, "putheader", autospec=True, side_effect=sending.putheader) as put:
            decided = Client(timeout=30).eval("sum(jobs) > 5", time=START, wait="10m")
        self.assertGreater(int({call.args[1]: call.args[2] for call in put.call_args_list}["Lacuna-Timeout"]), 300_000)
        self.assertEqual(decided.attrs["waited"]["reason"], "decided")
        self.assertEqual(self.archive.now("jobs", wait=0.05).attrs["waited"]["reason"], "timeout")

    def test_a_wait_leaves_a_frozen_node(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as frozen:
            with (
                mock.patch.multiple("lacuna._connection", _PROBE_EVERY=0.01, _CONNECT_TIMEOUT=0.2),
                self.assertRaisesRegex(LacunaError, "unavailable"),
            ):
                Client(f"http://127.0.0.1:{frozen.getsockname()[1]}", token="", patience=0).now("jobs", wait="10m")

    def test_a_void_is_previewed_named_and_reversed(self) -> None:
        paris = Client(tz="Europe/Paris")

        def first_hour() -> pd.DataFrame:
            return paris.query("jobs", START, START + timedelta(hours=1), match=AYR)

        preview = paris.void(AYR, "a drill", metric="jobs", end="2026-01-01T01:20", preview=True)
        self.assert_column(preview, "end", [START + timedelta(minutes=20)])
        for milliseconds in pd.Series([int(START.timestamp()) * 1000]).iloc[0], str(int(START.timestamp()) * 1000):
            self.assert_column(paris.void(AYR, "a drill", metric="jobs", start=milliseconds, preview=True), "start", [START])
        for day in "2026", "20260101":
            self.assert_column(self.archive.void(AYR, "a drill", metric="jobs", start=day, preview=True), "start", [START])
        self.assertRaisesRegex(Exception, "name its machines", paris.void, {}, "a drill", preview=True)
        self.assertRaises(ValueError, paris.void, AYR, "a drill", end=0, preview=True)
        for year_or_month in 2026, "202601":
            self.assertRaisesRegex(ValueError, "before 1974", paris.void, AYR, "a drill", start=year_or_month, preview=True)
        self.assertRaisesRegex(Exception, "looks like a date", paris.query, "jobs", "2026", 2027)
        for vague in "now", "today", "12:00", "03/04/2026":
            self.assertRaisesRegex(ValueError, "no absolute time", paris.void, AYR, "a drill", end=vague, preview=True)
        self.assertRaises(TypeError, paris.void, AYR, "a drill", start=START.timestamp(), preview=True)
        self.assert_column(first_hour(), "stored", [3])
        made = paris.void(AYR, "a drill", metric="jobs", start=START + timedelta(minutes=20))
        self.assert_column(made, "end", [None])
        self.assert_column(first_hour(), "stored", [1])
        self.assertEqual([c.get("reason") for c in first_hour().attrs["corrections"]], ["a drill", None])
        paris.reverse(made["id"][0])
        self.assert_column(first_hour(), "stored", [3])
        self.assert_column(paris.corrections(id=made["id"][0]), "kind", ["void", "reversal"])

    def test_top_names_each_user(self) -> None:
        Client(user="Jörg").query("jobs", START, END)
        askers, slow = self.archive.top()
        self.assertIn("Jörg", list(askers["user"]))
        self.assertIn("n1", askers.attrs["unheard"])
        self.assertIn("parameters", slow)

    def test_series_come_and_go_and_a_hole_may_hide_others(self) -> None:
        frame = self.archive.query("slurm_jobs", START, END, step="1h", by="account")
        self.assert_column(frame, "account", ["atlas"] * 4 + ["cms"] * 4 + ["__unseen__"] * 4)
        self.assert_column(frame, "unseen", [False] * 8 + [True] * 4)
        self.assert_column(frame, "value", [60, 70, 0, None, 30, 0, 0, None, 0, 0, 0, None])
        self.assert_column(frame[~frame["complete"]], "upper", [100] * 3)
        self.assert_column(self.archive.holes("slurm_jobs", START, END), "target", ["target/slurm"])
        self.assert_column(self.archive.now("slurm_jobs", by="account"), "__unseen__", ["true"])

    def test_a_label_that_no_series_has_gets_a_warning(self) -> None:
        with self.assertWarnsRegex(UserWarning, "acount"):
            self.archive.query("slurm_jobs", START, END, by="acount")
        with self.assertWarnsRegex(UserWarning, "slurm_jobs"):
            self.archive.eval('slurm_jobs{acount="cms"}', time=START)

    def test_samples_are_read_with_their_labels(self) -> None:
        for name in ("slurm_jobs", "target/slurm"):
            frame = self.archive.readings(name, START, END)
            self.assert_column(frame, "account", ["atlas", "cms", "atlas"])
            self.assert_column(frame, "value", [60, 30, 70])

    def test_days_follow_the_zone(self) -> None:
        frame = Client(tz="Europe/London").query("jobs", date(2026, 3, 28), "2026-03-31", step="day", over="count")
        self.assertEqual(list((frame["end"] - frame["start"]) / timedelta(hours=1)), [24, 23, 24])
        self.assert_column(frame, "missing", [96, 92, 96])
        self.assertEqual(str(frame["start"][2]), "2026-03-30 00:00:00+01:00")

    def test_a_label_stays_text_and_gives_way_to_a_column(self) -> None:
        frame = self.archive.query("jobs", START, END, match={"value": ODD}, by=["value"])
        self.assert_column(frame, "label_value", [ODD])
        self.assert_column(self.archive.machines(), "value", ["", ODD])

    def test_readings_and_holes(self) -> None:
        readings = self.archive.readings("jobs", "2026-01-01T01:00", END)
        self.assert_column(readings, "time", [START + timedelta(minutes=m) for m in (60, 100)])
        self.assert_column(readings, "source_complete", [False, False])
        holes = self.archive.holes("jobs", START, END, match=AYR)
        self.assert_column(holes, "readings", [1, None])
        self.assert_column(holes, "end", [START + timedelta(minutes=100), None])
        self.assertTrue(self.archive.holes("jobs", START, "2026-01-01T01:00", match=AYR).empty)
        self.assertTrue(self.archive.readings("jobs", START, END, match='site="bude"').empty)

    def test_availability(self) -> None:
        shares, silent = self.archive.availability("jobs", START, END)
        for name, want in {"reporting": 5, "off": 4, "lost": 1, "unknown": 2, "lower": 6, "upper": 8}.items():
            self.assertAlmostEqual(shares[name][0], want / 12, msg=name)
        self.assert_column(silent, "machine", ["n2", "n1"])
        self.assert_column(silent, "upper_falls", [math.inf, 10])

    def test_why_and_sites(self) -> None:
        why = self.archive.why("jobs", START, END)
        self.assertEqual((why["cause"][0], why["machines"][0]), ("no_limit", ["n2"]))
        self.assertAlmostEqual(why["share"][1:].sum(), 1)
        sites = self.archive.sites().set_index("site")
        self.assertFalse(pd.isna(sites["heard"]["ayr"]))
        self.assertEqual(sites["backlog"]["ayr"], pd.Timedelta(0))

    def test_expressions(self) -> None:
        paris = Client(tz="Europe/Paris")
        frame = paris.eval('sum(jobs{site="ayr"}) > 5', "2026-01-01T02:10", "2026-01-01T03:10", step="20m")
        self.assert_column(frame, "presence", ["certain", "possible", "certain"])
        self.assert_column(frame, "value", [6, None, 6])
        self.assert_column(frame, "complete", [True, False, True])
        sure = paris.eval('sum(jobs{site="ayr"}) > 5', "2026-01-01T02:10", "2026-01-01T03:10", step="20m", certain=True)
        self.assert_column(sure, "presence", ["certain", "certain"])
        present = self.archive.now("jobs", by="site")
        self.assert_column(present, "upper", [60, math.inf])
        self.assert_column(present, "complete", [False, False])

    def test_errors_name_their_cause(self) -> None:
        for client, by, code, cause in [
            (self.archive, "sight", "invalid", 'nearest is "site"'),
            (Client(token="lacuna_wrong"), "site", "unauthorized", "does not know the token"),
            (Client(os.environ["LACUNA_URL"].split(",")[0], patience=0), "site", "unavailable", "check the address"),
        ]:
            with self.assertRaisesRegex(LacunaError, cause) as caught:
                client.query("jobs", START, END, by=by)
            self.assertEqual(caught.exception.code, code)
        with self.assertRaisesRegex(ValueError, "in the clear"):
            Client("http://archive.invalid:7700")  # refused before any connection
