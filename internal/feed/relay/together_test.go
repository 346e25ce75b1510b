package relay

import "github.com/prometheus/prometheus/prompb"

// second moves a series to another exporter of its machine, which is scraped some milliseconds later.
func second(ms int64, ts prompb.TimeSeries) prompb.TimeSeries { return later(ms, ofExporter(ts)) }

// beginTwoExporters sends a first scrape of both, and lets their sum be founded.
func (s *site) beginTwoExporters() {
	s.restart(sumRule)
	s.send(s.series(0, "5"), second(0, s.series(0, "3")))
	s.awaitAnswer()
	s.wait(2 * founding)
}

var storiesOfAlignedScrapes = map[string]func(*site){
	"aligned scrapes are one, whichever comes first": func(s *site) {
		s.beginTwoExporters()
		s.send(s.series(1, "55"), second(2, s.series(1, "33")))
		s.send(second(2, s.series(3, "3")))
		s.send(s.series(3, "55"))
		s.send(second(-1, s.series(4, "3")))
		s.wait(settling)
		s.send(second(2, s.series(1, "333")), s.series(1, "555"))
		s.wait(3 * departure)
		s.expect("88888?")
		s.expectRetracted("     ")
	},
	"a retry of aligned scrapes retracts only the one with another sum": func(s *site) {
		s.beginTwoExporters()
		s.send(second(2, s.series(1, "3")))
		s.send(s.series(1, "5555"))
		s.send(second(2, s.series(2, "333")))
		s.wait(settling)
		s.expect("88888?")
		s.send(s.series(1, "555"), second(2, s.series(1, "334")))
		s.wait(settling)
		s.expectRetracted("   x ")
	},
	"scrapes a second apart are not": func(s *site) {
		s.beginTwoExporters()
		s.send(s.series(1, "55"), second(1000, s.series(1, "33")))
		s.wait(settling)
		s.expect("8???")
	},
	"a target that is relabelled between aligned scrapes is not counted twice": func(s *site) {
		s.beginTwoExporters()
		s.send(s.series(1, "5"), later(3, s.series(1, "5", a)), second(0, s.series(1, "3")))
		s.wait(settling)
		s.expect("8??")
	},
	"a new series that misses its aligned scrape retracts the sum": func(s *site) {
		s.beginTwoExporters()
		s.send(s.series(1, "5"), second(2, s.series(1, "3")))
		s.wait(settling)
		s.expect("88?")
		s.send(second(2, s.series(1, "1", a)))
		s.awaitUnknown(1)
	},
	"an aligned scrape that has failed is not stored": func(s *site) {
		s.beginTwoExporters()
		s.send(second(2, s.up(1, "0")))
		s.send(s.series(1, "55"), second(2, s.series(1, "13")), second(2, s.up(2, "1")))
		s.wait(settling)
		s.expect("8?8?")
	},
	"or is retracted, if that is told late": func(s *site) {
		s.beginTwoExporters()
		s.send(s.series(1, "555"), second(2, s.series(1, "133")))
		s.wait(settling)
		s.expect("8688?")
		s.send(second(2, s.up(1, "0")))
		s.awaitUnknown(1)
	},
}
