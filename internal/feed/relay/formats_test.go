package relay

import (
	"encoding/binary"
	"math"
	"os"
	"reflect"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

func TestMemoFormats(t *testing.T) {
	full := memo{
		stretches: []stretch{{1, 2, 3, 4, 5, 6, 7, true}}, period: 8, newest: 9, newestReplica: 10,
		pace: cadence.Follower{Last: 11, Repeats: 12, Steady: 13},
		choice: choice{
			owner: 14, since: 15, until: 16, contested: true, held: []sample{{17, 18.5, 19, 20, 0, nil}}, alone: 21, candidateHeard: 22,
			strays: []sample{{1, 2, 3, 4, 0, nil}}, strayArrived: 23, markers: []sample{{5, 6, 7, 8, 0, nil}},
		},
		former: formerSum{
			exists:  true,
			members: []formerMember{{series: 25, first: 26, last: 27, absences: []model.Span{{From: 28, To: math.MaxInt64}}}},
			scrapes: []formerScrape{{32, 33, 36, -34.5, []int64{35}}},
		},
		beats:  beats{[]beat{{37, 38, 39, 40, 44}}, 41, 48, 49},
		losses: losses{[]model.Span{{From: 46, To: 47}}, 45, true},
	}
	expect := func(sample string) {
		t.Helper()
		stored, err := os.ReadFile("testdata/" + sample + ".golden")
		if got := loadMemo(&spool.Source{Memo: stored}); err != nil || !reflect.DeepEqual(got, full) {
			t.Errorf("%s reads as %+v, %v", sample, got, err)
		}
	}
	expect("memo-2")
	full.ownerTarget, full.former.mixed, full.pace.Tentative, full.former.members[0].target = 50, model.Span{From: 53, To: 54}, true, 57
	expect("memo-3")
	expect("learnt-memo-3")
	full.former, full.standIns = formerSum{}, []standIn{{51, 52}}
	stored := goldentest.Compare(t, "memo", "4", full.bytes())
	expect("memo-4")
	for n := range stored {
		if got := loadMemo(&spool.Source{Memo: stored[:n]}); !reflect.DeepEqual(got, memo{}) {
			t.Errorf("from %d bytes, got %+v", n, got)
		}
	}

	// Version 1 has the last time, its labels, the last unbroken time, the last contest, and the pace.
	var old []byte
	for _, field := range []int64{94_000, -77, 94_000, 4000, 30_000, 3, 30_001} {
		old = binary.AppendVarint(old, field)
	}
	got := loadMemo(&spool.Source{Memo: old, Counter: client.Counter{Period: 15_000, Epoch: 30_000, Seq: 3, Next: 105_000}})
	want := memo{
		stretches: []stretch{{first: 30_000, last: 94_000, epoch: 30_000, seq: 3, next: 105_000}}, period: 15_000, newest: 94_000,
		pace: cadence.Follower{Last: 30_000, Repeats: 3, Steady: 30_001}, beats: beats{forgotten: 94_000},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}

func TestNoteFormats(t *testing.T) {
	of := name{"n1", "jobs"}
	bare := note{kind: originNote, name: name{machine: "::1"}, instance: 1, origin: origin{proofs: []uint64{math.MaxUint64}, counted: 2, heard: 3}}
	var read note
	if withCounts, err := os.ReadFile("testdata/origin-note-1.golden"); !read.decode(withCounts) || !reflect.DeepEqual(read, bare) {
		t.Errorf("an origin with counts reads as %+v, %v", read, err)
	}
	for sample, want := range map[string]note{
		"head": {kind: headNote, name: of, head: head{1, 2, 3, 4, `"jobs"`}},
		"series": {kind: seriesNote, name: of, series: series{
			number: 1, isTarget: true, address: "::1", labels: labelSet{a, b}, identity: identity{series: 2, replica: -3, instance: 4},
			history: history{{5, 6, down}, {7, 7, ended}}, founder: true,
		}},
		"page":        {kind: pageNote, name: of, entries: []entry{{1, 20, 30, 4.5}, {2, 21, 29, math.Inf(1)}}},
		"bare-origin": bare,
		"summing":     {kind: summingNote, summing: []summing{{[]string{`"jobs"`, "instance"}, 1}}},
		"clock":       {kind: clockNote, stops: []stop{{1, 2, 3}, {4, 5, 0}}},
		"overridden":  {kind: overriddenNote, overridden: []jobLabel{{"node", "n1:9100", "cluster"}}},
		"enrolment":   {kind: enrolmentNote, enrolment: enrolment{"id", 1, true, true}},
		"parcel":      {kind: parcelNote, gathered: gatheredNote{key: instanceKey{address: "::1"}, number: 1, time: 2, interval: 3, packet: packet{protoV2, "body"}}},
		"gathering":   {kind: gatheringNote, gathered: gatheredNote{key: instanceKey{"::1", "node", "n1:9100", "n1"}, number: 1, time: 2}},
		"instance": {kind: instanceNote, gathered: gatheredNote{time: 1, views: []view{
			{own: []scrape.Label{{Name: "rack", Value: "7"}}, implied: true, first: 2, last: 3, closed: []int64{4, 3}, gathers: true},
		}}},
		"exporter":    {kind: exporterNote, gathered: gatheredNote{time: 1, standing: standing{isWanted: true}, views: []view{{feeds: "target/node"}}}},
		"senders":     {kind: sendersNote, senders: sendersOf{instanceKey{"::1", "node", "n1:9100", "n1"}, map[string]string{"a": "a", "b": "a"}}},
		"pair-labels": {kind: pairLabelsNote, pairLabels: pairLabels{true, []string{"replica"}}},
		"sites":       {kind: sitesNote, sites: siteValues{"jobs", []siteValue{{"ayr", 1, 2, 3}}}},
		"census":      {kind: censusNote, shortAt: 1, series: series{address: "::1", labels: labelSet{a, b}}},
		"known":       {kind: knownNote, gathered: gatheredNote{time: 1, known: []knownSeries{{"list", []history{{{5, 6, present}, {7, 7, ended}}}}}}},
		"selectors":   {kind: selectorsNote, gathered: gatheredNote{number: -1, time: 2}},
	} {
		stored := goldentest.Compare(t, sample+"-note", "1", want.encode())
		var got note
		if !got.decode(stored) || !reflect.DeepEqual(got, want) {
			t.Errorf("%s reads as %+v", sample, got)
		}
		for n := range stored {
			if got.decode(stored[:n]) {
				t.Errorf("%d bytes of %s read as %+v", n, sample, got)
			}
		}
	}
}
