package relay

import (
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

const sumRule = "sum(node_load1)"

// ofExporter moves a series to another port of its machine.
func ofExporter(ts prompb.TimeSeries) prompb.TimeSeries {
	ts.Labels[1].Value = strings.TrimSuffix(ts.Labels[1].Value, "0") + "1"
	return ts
}

// awaitAnswer waits until the spool has learnt from the archive what that has of its sources.
func (s *site) awaitAnswer() {
	waittest.Eventually(s.t, "the archive's answer", func() bool {
		answered := true
		s.Each(func(_ string, source *spool.Source) { answered = answered && source.Start != 0 })
		return answered
	})
}

// loseSpoolAndExpectHole has a new spool get the rest of eight scrapes, of which the old one took six parts.
func (s *site) loseSpoolAndExpectHole() {
	s.dir = s.t.TempDir()
	s.restart(sumRule)
	s.send(s.series(0, "55555555", a), s.series(6, "33", b))
	s.awaitAnswer()
	s.wait(settling)
	s.expect("??????88?")
}

// beginSeriesWithoutLink has six sums numbered before their second series is heard of, and only then reaches the archive.
func (s *site) beginSeriesWithoutLink() {
	s.link.Down.Store(true)
	s.restart(sumRule)
	s.send(s.series(0, "555555", a))
	s.wait(settling)
	s.send(s.series(6, "55", a), s.series(6, "33", b))
	s.restart(sumRule)
	s.link.Down.Store(false)
	s.awaitAnswer()
	s.wait(settling)
}

// justAfter moves a series to another exporter, which is scraped a little later.
func justAfter(ts prompb.TimeSeries) prompb.TimeSeries { return later(900, ofExporter(ts)) }

// beginWithLateExporter gives a sum a series of each of two such exporters, and lets its first minute pass.
func (s *site) beginWithLateExporter() {
	s.restart(sumRule)
	s.send(s.series(0, "5"), justAfter(s.series(0, "3", a)), justAfter(s.up(0, "1")))
	s.awaitAnswer()
	s.wait(2 * founding)
}

var storiesOfSums = map[string]func(*site){
	"sums that wait outlast a restart": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "12", a), s.series(0, "33", b))
		s.restart(sumRule)
		s.wait(settling)
		s.expect("45?")
	},
	"a twin's late marker does not hide that its sum lacked a series": func(s *site) {
		s.restart(sumRule)
		x, y := replicaOf("x"), replicaOf("y")
		s.send(s.series(0, "55", a, x), s.series(0, "3", b, x))
		s.awaitAnswer()
		s.wait(2 * founding)
		s.send(s.series(1, "s", b, y))
		s.send(s.series(2, "5", a, x))
		s.send(later(2, s.series(2, "5", a, y)), later(2, s.series(2, "3", b, y)))
		s.wait(settling)
		s.send(later(1, s.series(1, "s", b, x)), s.series(2, "3", b, x))
		s.awaitUnknown(2)
	},
	"a series beyond the limit may leave": func(s *site) {
		s.restart(sumRule)
		var all []prompb.TimeSeries
		for i := range maxMembers {
			all = append(all, s.series(0, "0", label("id", fmt.Sprint(i))))
		}
		s.send(all...)
		s.send(s.series(1, "1s", a))
	},
	"an exporter that fails is no zero, for however long": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "55"), ofExporter(s.series(0, "3s")), ofExporter(s.up(0, "10")))
		for slot := int64(2); slot < 15; slot++ {
			s.wait(interval * time.Millisecond)
			s.send(s.series(slot, "5"), s.up(slot, "1"), ofExporter(s.up(slot, "0")))
		}
		s.send(s.series(15, "55"), ofExporter(s.series(15, "33")), ofExporter(s.up(15, "11")))
		s.wait(settling)
		s.expect("8??????????????88?")
	},
	"one that is up without a series, or is no longer scraped, is": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "5555"), ofExporter(s.series(0, "3s")), ofExporter(s.up(0, "11s")))
		s.wait(settling)
		s.expect("8555?")
	},
	"a series that does not return from a failed scrape has left": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "5s555", a), s.series(0, "3s", b), s.up(0, "10111"))
		s.wait(settling)
		s.expect("8?555?")
	},
	"one of two that left together may be back for a single scrape": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "555555"), s.series(0, "1s 1s", a), s.series(0, "2s", b), s.up(0, "111111"))
		s.wait(settling)
		s.expect("855655?")
	},
	"exporters that are scraped at different times give no sum": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "5"))
		s.wait(settling)
		s.Drained()
		s.send(later(interval/3, ofExporter(s.series(0, "3"))))
		s.expectRetracted("x")
	},
	"a scrape that breaks off is no sum": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "55555", a), s.series(0, "33s 3", b), s.up(0, "11001"))
		s.send(s.series(5, "55", a), s.series(5, "3s", b))
		s.wait(settling)
		s.expect("88??885?")
		s.send(s.up(5, "10"))
		s.expectRetracted("      x ")
	},
	"an exporter that has never been up is no zero": func(s *site) {
		s.restart(sumRule)
		s.send(ofExporter(s.up(0, "0")))
		s.send(s.series(0, "5"), s.up(0, "1"))
		s.wait(settling)
		s.expect("5?")
		s.send(s.series(1, "5555"), s.up(1, "1111"), ofExporter(s.series(3, "33")), ofExporter(s.up(1, "0011")))
		s.wait(settling)
		s.expectRetracted("x    ")
		s.expect("5??88?")
	},
	"nor is it missed once it is up without a series": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "5555"), s.up(0, "1111"), ofExporter(s.up(0, "0010")))
		s.wait(settling)
		s.awaitDeclaration(s.t.Name())
		s.expect("?????")
		s.send(s.series(4, "55"), s.up(4, "11"), ofExporter(s.up(4, "11")))
		s.wait(settling)
		s.expect("????55?")
	},
	"an exporter is down until its next good scrape": func(s *site) {
		s.restart(sumRule)
		other := func(ts prompb.TimeSeries) prompb.TimeSeries { return later(interval/2, ofExporter(ts)) }
		s.send(s.series(0, "55555"), other(s.series(0, "3s 33")), other(s.up(0, "10011")))
		s.wait(settling)
		s.awaitDeclaration(s.t.Name())
		s.expect("??????")
	},
	"series with times of their own give no sum": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "55", a), later(300, s.series(0, "33", b)))
		s.awaitAnswer()
		s.wait(settling)
		s.expect("???")
	},
	"nor if the later one comes first": func(s *site) {
		s.restart(sumRule)
		s.send(later(300, s.series(0, "33", b)))
		s.send(s.series(0, "55", a))
		s.awaitAnswer()
		s.wait(settling)
		s.expect("???")
	},
	"nor do exporters that are scraped nearly an interval apart": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "5"))
		s.wait(settling)
		s.Drained()
		s.send(later(interval*19/20, ofExporter(s.series(0, "3"))))
		s.expectRetracted("x")
	},
	"a marker may be dated a little after its scrape": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "555", a), s.series(0, "3", b), later(2, s.series(1, "s", b)))
		s.wait(settling)
		s.expect("855?")
	},
	"also if it is its exporter's only one": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "555"), ofExporter(s.series(0, "3")), later(900, ofExporter(s.series(1, "s"))), ofExporter(s.up(0, "111")))
		s.wait(settling)
		s.expect("855?")
	},
	"but an exporter that is scraped a little later is missed when one of its series follows another": func(s *site) {
		s.beginWithLateExporter()
		s.send(justAfter(s.series(1, "s3", a)), justAfter(s.series(1, "3s", b)), justAfter(s.up(1, "11")))
		s.send(s.series(1, "55"))
		s.wait(settling)
		s.expect("????")
	},
	"and its sum is retracted if that series comes late": func(s *site) {
		s.beginWithLateExporter()
		s.send(s.series(1, "5"), justAfter(s.series(1, "s", a)), justAfter(s.up(1, "1")))
		s.wait(settling)
		s.send(justAfter(s.series(1, "3", b)))
		s.expectRetracted(" x")
	},
	"a series may be away many times before its sums settle": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, strings.Repeat("555", 20), a), s.series(0, strings.Repeat("3s ", 20), b))
		s.wait(settling)
		s.expect(strings.Repeat("855", 20) + "?")
	},
	"a marker may overtake the return before it": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "555555", a), s.series(0, "3s", b))
		s.wait(settling)
		s.send(s.series(4, "s", b))
		s.send(s.series(2, "33", b))
		s.expectRetracted("  xx  ")
	},
	"a series whose times are unusable is missed": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "55", a), inSeconds(s.series(0, "33", b)))
		s.wait(settling)
		s.awaitDeclaration(s.t.Name())
		s.expect("???")
	},
	"parts that differ in a replica label are no twins": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "5", label("replica", "x")), s.series(0, "3", label("replica", "y")))
		s.send(s.series(1, "5", label("replica", "x")))
		s.send(s.series(1, "3", label("replica", "y")))
		s.wait(settling)
		s.awaitDeclaration(s.t.Name())
		s.expect("???")
	},
	"a first relay stores the backlog of a sum once it has declared it": func(s *site) {
		s.link.Down.Store(true)
		s.restart(sumRule)
		s.send(s.series(0, "55555555", a))
		s.send(s.series(6, "33", b))
		s.wait(3 * departure)
		s.link.Down.Store(false)
		s.awaitAnswer()
		s.restart(sumRule)
		s.wait(settling)
		s.expect("55555588?")
	},
	"a spool that is lost without a link leaves no half of a declared sum": func(s *site) {
		s.declare(client.Stream{Period: 5000, Hold: 45_000})
		s.link.Down.Store(true)
		s.restart(sumRule)
		s.send(s.series(0, "333333", b))
		s.dir = s.t.TempDir()
		s.restart(sumRule)
		s.link.Down.Store(false)
		s.loseSpoolAndExpectHole()
	},
	"a first relay without a link keeps its sums when a series begins": func(s *site) {
		s.beginSeriesWithoutLink()
		s.expect("55555588?")
		s.expectRetracted("        ")
	},
	"one that follows a lost spool retracts them": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "333333", b))
		s.awaitAnswer()
		s.dir = s.t.TempDir()
		s.beginSeriesWithoutLink()
		s.expectRetracted("xxxxxx  ")
	},
	"a spool that is lost before its first sum leaves no half of one": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "333333", b))
		s.awaitAnswer()
		s.loseSpoolAndExpectHole()
	},
	"nor if the sum was declared beforehand": func(s *site) {
		s.declare(client.Stream{Period: 5000, Hold: 45_000})
		s.restart(sumRule)
		s.send(s.series(0, "333333", b))
		s.awaitAnswer()
		s.loseSpoolAndExpectHole()
	},
	"nor if it has readings": func(s *site) {
		s.origin -= interval
		s.declare(client.Stream{Period: 5000, Hold: 45_000})
		s.send(s.series(0, "8"))
		s.expect("8")
		s.origin += interval
		s.loseSpoolAndExpectHole()
	},
	"a lost spool leaves no half of a sum": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "55", a), s.series(0, "3", b))
		s.wait(settling)
		s.Drained()
		s.dir = s.t.TempDir()
		s.restart(sumRule)
		s.send(s.series(1, "333", b), s.series(2, "55", a))
		s.wait(settling)
		s.expect("8?88?")
		s.dir = s.t.TempDir()
		s.restart(sumRule)
		s.send(s.series(4, "3", b))
		s.wait(interval * time.Millisecond) // the half is stored before the other series is heard of
		s.send(s.series(5, "3", b), s.series(5, "5", a))
		s.wait(settling)
		s.expectRetracted("    x ")
	},
}
