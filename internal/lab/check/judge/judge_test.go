package judge

import (
	"bytes"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

// The lines of testdata/sound.jsonl, whose figures were worked out by hand. A source with limits
// 0 and 64 has readings 1, 2, 5 and 6 saved, all 8, and loses 3 and 4, which were 20 and 30.
// Questions cover eight slots. Then n3 dies with a mark in flight that closes the tail.
const (
	lineLayout = 2 + iota
	_
	lineListing
	lineWrite
	_
	lineRival
	lineQuery
	lineReadings
	linePromQL
	lineProbe
	lineLostMark
	lineSeesMark
	lineSeesMarkAgain
	lineMark
	lineFed
	_
	lineFedBack
)

// lines holds a record's events by line number.
type lines []*record.Event

func sound(t testing.TB) (lines, []byte) {
	text, err := os.ReadFile("testdata/sound.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	events, err := record.Read(bytes.NewReader(text))
	if err != nil {
		t.Fatal(err)
	}
	return slices.Concat(lines{nil}, events), text
}

func refuse(e *record.Event) { e.Status, e.Code, e.Answer = 503, "unavailable", nil }

func leaveOut(e *record.Event) {
	e.Answer.Series, e.Answer.Sources, e.Answer.Unavailable = nil, nil, []client.Group{{}}
}

// midnight is when the sound record's source starts. It is a day before the record does.
const midnight = 1767225600000

// expire moves the horizon past the source's start, and the record's time on to allow that.
func expire(l lines) {
	l[1].Wall = l[1].Wall.Add(48 * time.Hour)
	l[lineLayout].Cluster.Horizon, l[lineLayout].End = midnight+int64(client.Day), -time.Minute
}

// asImport makes the relay's two samples the rows of a file.
func asImport(l lines) { l[lineFed].Way, l[lineFed].Status = record.Import, 200 }

// killAgent makes the two samples an agent's, loses the second, and names one as the last before a kill.
func killAgent(l lines, last int, after int64) {
	fed, run := l[lineFed], &l[lineFedBack].Readings.Sources[0].Runs[0]
	fed.Way, run.Values = record.Agent, run.Values[:1]
	fed.Samples = append(fed.Samples, fed.Samples[last])
	fed.Samples[2].Killed = fed.Samples[2].Time + after
	for i := range fed.Samples {
		fed.Samples[i].Value = client.Float(fed.Samples[i].Time)
	}
	run.Values[0] = float64(fed.Samples[0].Value)
}

// giveUp makes the two samples an agent's, loses the second, and names one as given up.
func giveUp(l lines, which int) {
	killAgent(l, which, 0)
	l[lineFed].Samples[2].Killed, l[lineFed].Samples[2].GivenUp = 0, true
}

// stopAgent makes the two samples an agent's, with a slot between them in which it took nothing.
func stopAgent(l lines) {
	killAgent(l, 0, 1)
	l[lineFed].Period = 500
	run := &l[lineFedBack].Readings.Sources[0].Runs[0]
	run.Values = append(run.Values, float64(l[lineFed].Samples[1].Value))
}

// restore makes the reading of the source that of a restored archive, and returns its entry.
func restore(l lines) *client.SourceReadings {
	l[lineReadings].Kind, l[lineReadings].Way = record.Restored, ""
	return &l[lineReadings].Readings.Sources[0]
}

// overtake makes the relay's second sample a late one that is not stored.
func overtake(l lines) {
	l[lineFed].Samples[1].Late = true
	run := &l[lineFedBack].Readings.Sources[0].Runs[0]
	run.Values = run.Values[:1]
}

// putOff replaces a question by a try of the declaration that gets 503.
func putOff(l lines) {
	again := *l[lineListing-1]
	again.Status, again.Version = 503, 0
	l[linePromQL] = &again
}

func leaveTail(l lines) {
	r := l[lineFedBack].Readings
	s := &r.Sources[0]
	s.Tails, s.Counts = []client.Tail{{From: midnight + 500, To: midnight + 1500}}, client.Counts{Stored: int64(len(s.Runs[0].Values)), Missing: 1, InTail: 1}
	r.Counts, r.Complete = s.Counts, false
}

func TestSoundRecordsPass(t *testing.T) {
	for name, change := range map[string]func(lines) []Fault{
		"as it is":                         func(lines) []Fault { return nil },
		"a fact in flight is not seen":     func(l lines) []Fault { l[lineSeesMark].Answer = l[lineQuery].Answer; return nil },
		"an import":                        func(l lines) []Fault { asImport(l); return nil },
		"a range from the horizon":         func(l lines) []Fault { l[lineLayout].Cluster.Horizon = midnight; return nil },
		"an agent is killed within a tick": func(l lines) []Fault { killAgent(l, 1, 500); leaveTail(l); return nil },
		"an agent gives up on a value":     func(l lines) []Fault { giveUp(l, 1); leaveTail(l); return nil },
		"a stopped agent leaves a hole":    func(l lines) []Fault { stopAgent(l); leaveTail(l); return nil },
		"a machine that was off pauses": func(l lines) []Fault {
			stopAgent(l)
			l[lineFed].Samples[2].Off = true
			return nil
		},
		"a late sample leaves a hole": func(l lines) []Fault { overtake(l); leaveTail(l); return nil },
		"a restore":                   func(l lines) []Fault { restore(l); return nil },
		"a declaration is put off under wrong clocks": func(l lines) []Fault {
			putOff(l)
			return []Fault{{At: l[1].Wall, Name: "clocks", ClocksWrong: true}}
		},
		"a refusal with two out": func(l lines) []Fault {
			refuse(l[lineSeesMark])
			return []Fault{{At: l[1].Wall.Add(16 * time.Second), Name: "cut", Out: []string{"n2"}}}
		},
	} {
		l, _ := sound(t)
		faults := change(l)
		if v := Judge(l[1:], faults, 0); len(v.Violations) > 0 {
			t.Errorf("%s:\n%s", name, v.Text(5))
		}
	}
}

func TestDoctoredRecordsFail(t *testing.T) {
	for _, c := range []struct {
		promise Promise
		says    string
		doctor  func(lines)
	}{
		{Saved, "line 5 acknowledged it", func(l lines) { s := &l[lineReadings].Readings.Sources[0]; s.Runs = s.Runs[:1] }},
		{Saved, "stored is 3", func(l lines) { l[lineQuery].Answer.Series[0].Stored[0]-- }},
		{Saved, "what was acknowledged leaves", func(l lines) {
			l[lineLostMark].Status, l[lineLostMark].Result = 200, l[lineMark].Result
			l[lineSeesMark].Answer = l[lineQuery].Answer
		}},
		{Once, "stored is 5", func(l lines) { l[lineQuery].Answer.Series[0].Stored[0]++ }},
		{Once, "is repeated", func(l lines) { s := &l[lineReadings].Readings.Sources[0]; s.Runs = append(s.Runs, s.Runs[1]) }},
		{Once, "was refused", func(l lines) { l[lineReadings].Readings.Sources[0].Runs[1].Values[1] = 9 }},
		{Once, "had not been sent", func(l lines) { l[lineReadings].Readings.Sources[0].Runs[0].Values[0] = math.Nextafter(8, 9) }},
		{Honest, "complete is true", func(l lines) { l[lineQuery].Answer.Complete = true }},
		{Honest, "all that was sent leaves", func(l lines) { l[lineQuery].Answer = l[lineSeesMark].Answer }},
		{Honest, "the true value 13.6", func(l lines) { l[lineQuery].Answer.Series[0].Upper[0] = 13 }},
		{Honest, "fits none of 1", func(l lines) { l[lineQuery].Answer.Series[0].Upper[0] = 35.999 }},
		{Honest, "fits none of 1", func(l lines) { l[lineQuery].Answer.Series[0].Observed[0] = 8.001 }},
		{Honest, "fits none of 1", func(l lines) { l[lineQuery].Answer.Sources[0].Gaps[0].To += 30_000 }},
		{Honest, "fits none of 1", func(l lines) { l[lineQuery].Answer.Sources[0].LimitsBroken = true }},
		{Saved, "bucket 0: missing is 4", func(l lines) { l[lineSeesMark].Answer.Series = l[lineQuery].Answer.Series }},
		{Honest, "no report", func(l lines) { l[lineQuery].Answer.Sources = nil }},
		{Honest, "contradicts itself", func(l lines) { l[lineQuery].Answer.Series[0].Lower[0] = math.NaN() }},
		{Honest, "contradicts itself", func(l lines) { l[linePromQL].Matrix[0].Metric = nil }},
		{Honest, "missing is 0", func(l lines) { l[linePromQL].Matrix = nil }},
		{Monotonic, "after line 13", func(l lines) { l[lineSeesMarkAgain].Answer = l[lineQuery].Answer }},
		{Monotonic, "line 9 showed it", func(l lines) {
			l[lineWrite].End = time.Minute
			again, sources := *l[lineReadings], slices.Clone(l[lineReadings].Readings.Sources)
			sources[0].Runs = nil
			again.Begin, again.End, again.Readings = 13*time.Second, 14*time.Second, &client.Readings{Sources: sources}
			l[linePromQL] = &again
		}},
		{NotSilent, "neither answered nor named", func(l lines) { l[lineQuery].Answer.Series = nil }},
		{NotSilent, "partial=false", func(l lines) { leaveOut(l[lineQuery]) }},
		{NotSilent, "is left out", func(l lines) { l[lineReadings].Readings.Sources = nil }},
		{Narrowing, "is wider than", func(l lines) { l[lineQuery].Answer.Series[0].Upper[0] = 37 }},
		{Narrowing, "after line 13", func(l lines) { l[lineSeesMarkAgain].Answer = l[lineQuery].Answer }},
		{Available, "status 503", func(l lines) { refuse(l[lineSeesMark]) }},
		{Available, "a partial answer", func(l lines) { l[lineSeesMark].Query.Partial = true; leaveOut(l[lineSeesMark]) }},
		{Available, "connection refused", func(l lines) { l[lineProbe].Status = 200 }},
		{Available, "never got a verdict", func(l lines) { l[lineMark].Status, l[lineMark].Result = 0, nil }},
		{Conflicts, "two saved facts conflict", func(l lines) { l[lineRival].Status, l[lineRival].Result = 200, &client.WriteResult{Saved: 1} }},
		{Conflicts, "nothing saved stands against it", func(l lines) { l[lineRival].Write.Runs[0].Values[0] = 8 }},
		{Conflicts, "but line 5 saved it", func(l lines) { l[lineRival].Write.Runs = l[lineWrite].Write.Runs[:1] }},
		{Inventory, "names version 6", func(l lines) { l[lineQuery].Answer.Inventory = 6 }},
		{Inventory, "names version 6", func(l lines) {
			l[lineQuery].Answer.Inventory, l[lineQuery].Answer.Unavailable = 6, []client.Group{{}} // It has a figure.
		}},
		{Inventory, "not listed as it was declared", func(l lines) { l[lineListing].Listing.Machines = nil }},
		{Inventory, "no_match", func(l lines) { l[lineQuery].Status, l[lineQuery].Code = 404, "no_match" }},
		{Inventory, "source_count is 0", func(l lines) { l[lineQuery].Answer.SourceCount = 0 }},
		{Form, "saved=3", func(l lines) { l[lineWrite].Result.Saved = 3 }},
		{Form, "status 500", func(l lines) { l[lineQuery].Status = 500 }},
		{Feeds, "never arrived", func(l lines) { r := &l[lineFedBack].Readings.Sources[0].Runs[0]; r.Values = r.Values[:1] }},
		{Feeds, "line 16 imported it", func(l lines) {
			asImport(l)
			l[lineFedBack].Begin, l[lineFedBack].Readings.Sources[0].Runs = l[lineFed].End+1, nil
		}},
		{Feeds, "where a file had none", func(l lines) {
			asImport(l)
			l[lineFedBack].Readings.Sources[0].Tails = []client.Tail{{From: midnight + 1, To: midnight + 1000}}
		}},
		{Available, "status 0", func(l lines) { l[lineFed].Way, l[lineFed].Status = record.Import, 0 }},
		{Retention, "must be kept", func(l lines) { l[lineLayout].Cluster.Horizon = midnight + int64(client.Day) }},
		{Retention, "is answered, but the horizon", expire},
		{Retention, "every step begins before", expire},
		{Retention, "is saved, but lies before", expire},
		{Retention, "got 400", func(l lines) { expire(l); l[lineQuery].Status = 400 }},
		{Retention, "is refused as expired", func(l lines) { l[lineRival].Result.Refused[0].Code = expired }},
		{Form, "a sound question got 422", func(l lines) {
			l[lineLayout].Cluster.Horizon, l[lineQuery].Status, l[lineQuery].Code = midnight, 422, expired
		}},
		{Feeds, "never arrived", func(l lines) { killAgent(l, 0, 500); leaveTail(l) }},
		{Feeds, "never arrived", func(l lines) { killAgent(l, 1, 1500); leaveTail(l) }},
		{Feeds, "never arrived", func(l lines) { killAgent(l, 1, 500) }},
		{Feeds, "never arrived", func(l lines) { giveUp(l, 0); leaveTail(l) }},
		{Feeds, "never arrived", func(l lines) { giveUp(l, 1) }},
		{Feeds, "the machine was running", stopAgent},
		{Feeds, "no hole says so", overtake},
		{Restores, "no hole says so", func(l lines) { restore(l).Gaps = nil }},
		{Restores, "and is not restored", func(l lines) { s := restore(l); s.Runs = s.Runs[:1] }},
		{Restores, "was not saved", func(l lines) { restore(l).Runs[0].Values[0]++ }},
		{Restores, "was declared before", func(l lines) { restore(l); l[lineReadings].Readings.Sources = nil }},
		{Restores, "the restore failed", func(l lines) { restore(l); l[lineReadings].Query = nil }},
		{Available, "status 503", putOff},
		{Feeds, "never given", func(l lines) { l[lineFedBack].Readings.Sources[0].Runs[0].Times[1]++ }},
		{Feeds, "is no hole", func(l lines) {
			l[lineFed].Samples[1].Time += 900
			l[lineFedBack].Readings.Sources[0].Runs[0].Times[1] += 900
		}},
	} {
		l, _ := sound(t)
		c.doctor(l)
		v := Judge(l[1:], nil, 0)
		if !slices.ContainsFunc(v.Broken(c.promise), func(x Violation) bool { return strings.Contains(x.Detail, c.says) }) {
			t.Errorf("no violation of %s says %q:\n%s", c.promise, c.says, v.Text(5))
		}
	}
}

func TestAChangeShowsEarlyOnlyInAVersionThatNobodyWasTold(t *testing.T) {
	const lineDeclare = lineListing - 1
	toldAnother := func(l lines) *record.Event {
		other, m := *l[lineDeclare], l[lineDeclare].Declaration.Machines[0]
		m.Name, other.Version = "n2.ayr", 6
		other.Declaration = &client.Declaration{Backdate: true, Machines: []client.Machine{m}}
		return &other
	}
	for name, c := range map[string]struct {
		before func(lines) *record.Event
		sound  bool
	}{
		"nobody was told":              {sound: true},
		"another declaration was told": {before: toldAnother},
		"another was told, and this one outlasted an election": {sound: true, before: func(l lines) *record.Event {
			l[lineDeclare].Begin -= time.Second
			return toldAnother(l)
		}},
		"it is older than the declaration": {before: func(l lines) *record.Event {
			return &record.Event{Kind: record.List, End: 1, Status: 200, Query: l[lineListing].Query, Listing: &client.Listing{Inventory: 6}}
		}},
	} {
		l, _ := sound(t)
		// The listing has the machine in version 6, while its declaration still waits to be told 7.
		l[lineDeclare].End, l[lineListing].Listing.Inventory = l[lineListing].End+1, 6
		l[lineDeclare].Begin = l[lineDeclare].End - 100*time.Millisecond
		if c.before != nil {
			l = append(l, c.before(l))
		}
		v := Judge(l[1:], nil, 0)
		early := slices.ContainsFunc(v.Broken(Inventory), func(x Violation) bool { return x.Event == l[lineListing] })
		if early == c.sound {
			t.Errorf("%s:\n%s", name, v.Text(5))
		}
	}
}

// FuzzRead covers the two files that a user hands in.
func FuzzRead(f *testing.F) {
	_, text := sound(f)
	f.Add(text)
	f.Add([]byte("1767225600000 kill\n\n2026-01-01T00:00:09Z cut n1 n2\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if events, err := record.Read(bytes.NewReader(text)); err == nil && events[0].Kind != record.Start {
			t.Error("a record without a start was accepted")
		}
		if faults, _ := ReadFaults(bytes.NewReader(text)); !slices.IsSortedFunc(faults, func(a, b Fault) int { return a.At.Compare(b.At) }) {
			t.Error("faults are out of order")
		}
	})
}

func TestAnAgentThatTookNoSampleIsNotTested(t *testing.T) {
	l, _ := sound(t)
	l[lineFed].Way, l[lineFed].Samples, l[lineFedBack].Query.Metric = record.Agent, nil, record.AgentMetric
	v := Judge(l[1:], nil, 0)
	if text := v.Text(5); len(v.Violations) > 0 || !strings.Contains(text, `not tested: {machine="r"}`) {
		t.Errorf("got\n%s", text)
	}
}
