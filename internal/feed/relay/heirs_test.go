package relay

import (
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
)

// A reload is what the targets of one instance do while their sender gets a new configuration. Each is named JOB or
// JOB/MODULE, with a + for one more label, and has a character for each phase: the value of its series, - if it is up
// without one, x if it is down, and a space if the sender does not have it.
type reload struct {
	targets map[string]string
	// sums has a character for each phase: its sum, or ? if that is unknown.
	sums string
}

var reloads = map[string]reload{
	"a module fails from its relabelling on":    {map[string]string{"j/a": "555", "j/b": "3  ", "j/b+": " x3"}, "8?8"},
	"all are relabelled, and one fails":         {map[string]string{"j/a": "5  ", "j/b": "3  ", "j/a+": " 55", "j/b+": " x3"}, "8?8"},
	"likewise beside a dead one":                {map[string]string{"j/a": "5  ", "j/b": "3  ", "j/d": "x  ", "j/a+": " 55", "j/b+": " x3", "j/d+": " xx"}, "8?8"},
	"or as one is down":                         {map[string]string{"j/a": "55  ", "j/b": "3x  ", "j/d": "xx  ", "j/a+": "  55", "j/b+": "  x3", "j/d+": "  xx"}, "8??8"},
	"a job fails from its renaming on":          {map[string]string{"a": "555", "b": "3  ", "c": " x3"}, "8?8"},
	"one that is down is relabelled twice":      {map[string]string{"j/a": "55555", "j/b": "3x   ", "j/b+": "  x  ", "j/c": "   x3"}, "8???8"},
	"or renamed twice":                          {map[string]string{"a": "55555", "b": "3x   ", "c": "  x  ", "d": "   x3"}, "8???8"},
	"of two jobs that are down one is renamed":  {map[string]string{"a": "5xx55", "b": "3x   ", "c": "  xx3"}, "8???8"},
	"or both, beside one without a part":        {map[string]string{"a": "5x   ", "b": "3x   ", "n": "-x   ", "c": "  x55", "d": "  xx3", "e": "  x--"}, "8???8"},
	"one is added as one that is down moves":    {map[string]string{"j/a": "5555", "j/b": "3x  ", "j/b+": "  x3", "j/c": "  11"}, "8??9"},
	"or later":                                  {map[string]string{"a": "55555", "b": "3x   ", "c": "  xx3", "d": "   11"}, "8???9"},
	"a dead one goes as one that is down moves": {map[string]string{"a": "5555", "b": "3x  ", "d": "xx  ", "c": "  x3"}, "8??8"},
	"an heir is removed":                        {map[string]string{"a": "555", "b": "3  ", "c": " x "}, "8?5"},
	"an heir is up without series":              {map[string]string{"a": "555", "b": "3  ", "c": " x-"}, "8?5"},
	"a module is mended beside a dead one":      {map[string]string{"j/a": "5x  ", "j/b": "  55", "j/d": "xxxx"}, "5?55"},
	"also one without a label":                  {map[string]string{"j/a": "5x  ", "j/b": "  55", "j": "xxxx"}, "5?55"},
	"both get labels that give no hint":         {map[string]string{"j/a": "5x   ", "j/d": "xx   ", "j/b": "  x55", "j/e": "  xxx"}, "5??55"},
	"a job that is down and a dead one move":    {map[string]string{"a": "5x   ", "d": "xx   ", "b": "  x55", "e": "  xxx"}, "5??55"},
	"a job that is up and a dead one move":      {map[string]string{"a": "5  ", "d": "x  ", "b": " 55", "e": " xx"}, "555"},
	"a dead job is added as one moves":          {map[string]string{"a": "5  ", "b": " 55", "d": " xx"}, "555"},
	"a dead module is added as one moves":       {map[string]string{"j/a": "5  ", "j/a+": " 55", "j/d": " xx"}, "555"},
	"a dead job is added":                       {map[string]string{"a": "555", "d": " xx"}, "555"},
	"a module is removed beside a dead one":     {map[string]string{"j/a": "555", "j/b": "3  ", "j/d": "xxx"}, "855"},
	"also as the others move":                   {map[string]string{"j/a": "5  ", "j/b": "3  ", "j/d": "x  ", "j/a+": " 55", "j/d+": " xx"}, "855"},
	"a job that is down is removed":             {map[string]string{"a": "5555", "b": "3x  ", "d": "xxxx", "n": "--xx"}, "8?55"},
	"a dead job is added long after":            {map[string]string{"a": "555", "b": "3  ", "d": "  x"}, "855"},
}

var quickReloads = map[string]reload{
	"one is undone, and made again":             {map[string]string{"a": "55555", "b": "3 3  ", "c": " x xx"}, "8?8??"},
	"one is undone, and a dead job added":       {map[string]string{"a": "5 555", "a+": " 5   ", "d": "   xx"}, "55555"},
	"one is added, then one that is down moves": {map[string]string{"a": "3xx  ", "b": "  111", "c": "   xx"}, "3????"},
	"or one that fails from then on":            {map[string]string{"a": "33  ", "b": " 111", "c": "  xx"}, "34??"},
	"one that is down is added, then removed":   {map[string]string{"a": "55555", "b": "3xx  ", "c": "  xxx"}, "8????"},
	"an idle job is added after one is mended":  {map[string]string{"a": "5x   ", "a+": "  555", "d": "xx   ", "d+": "  xxx", "n": "   --"}, "5?555"},
	"or as it is": {map[string]string{"a": "5x   ", "a+": "  555", "d": "xx   ", "d+": "  xxx", "n": "  ---"}, "5?555"},
	"but it may be a dead one that is mended": {map[string]string{"a": "5x  ", "b": "  xx", "c": "  11", "d": "xx  ", "e": "  --"}, "5???"},
	"all move, one is down, and one is added": {map[string]string{"a": "3x  ", "a+": "  xx", "n": "--  ", "n+": "  --", "b": "  11"}, "3???"},
}

// phase is a number of scrapes that outlasts what the relay remembers of series, and quickPhase is one that does not.
const phase, quickPhase = 12, 3

// requests returns a request for each series of one scrape, in the order of the targets' names.
func (r reload) requests(s *site, slot, phase int64) (all []prompb.TimeSeries) {
	for _, name := range slices.Sorted(maps.Keys(r.targets)) {
		bare, more := strings.CutSuffix(name, "+")
		job, module, _ := strings.Cut(bare, "/")
		labels := []prompb.Label{label("job", job)}
		if module != "" {
			labels = append(labels, label("module", module))
		}
		if more {
			labels = append(labels, label("rack", "7"))
		}
		now, before := r.targets[name][slot/phase], r.targets[name][max(slot-1, 0)/phase]
		if now >= '0' && now <= '9' {
			all = append(all, s.series(slot, string(now), labels...))
		} else if before >= '0' && before <= '9' {
			all = append(all, s.series(slot, "s", labels...))
		}
		switch {
		case now == 'x':
			all = append(all, s.up(slot, "0", labels...))
		case now != ' ':
			all = append(all, s.up(slot, "1", labels...))
		case before != ' ':
			all = append(all, s.up(slot, "s", labels...))
		}
	}
	return all
}

func (r reload) tell(s *site, phase int64, backwards, restarts bool) {
	s.restart(sumRule)
	slots := phase * int64(len(r.sums))
	for slot := range slots {
		if restarts && (slot%phase == 0 || slot%phase == 2) {
			s.restart(sumRule)
		}
		requests := r.requests(s, slot, phase)
		if backwards {
			slices.Reverse(requests)
		}
		for _, request := range requests {
			s.send(request)
		}
		if slot == 0 {
			s.awaitAnswer()
		}
		s.wait(interval * time.Millisecond)
	}
	s.Drained()
	archive := s.cluster.Client()
	defer archive.Close()
	var got string
	defer func() { s.t.Log("got", got) }()
	waittest.Eventually(s.t, "the sums "+r.sums, func() bool {
		got = s.standing(feedtest.Held(s.t, archive, s.t.Name(), "load", s.origin, s.origin+slots*interval), slots)
		return r.allows(got, int(phase))
	})
}

// standing has a character for each slot: the digit that counts there, or ?.
func (s *site) standing(held *client.SourceReadings, slots int64) string {
	got := []byte(strings.Repeat("?", int(slots)))
	for _, run := range held.Runs {
		for i, at := range run.Times {
			if !inTail(held, at) {
				got[(at-s.origin)/interval] = '0' + byte(run.Values[i])
			}
		}
	}
	return string(got)
}

// allows tells whether no sum is wrong, and no phase lacks more than that of its change.
func (r reload) allows(got string, phase int) bool {
	for i, sum := range r.sums {
		rest := strings.ReplaceAll(got[i*phase:(i+1)*phase], string(sum), "")
		if len(rest) > 1 || strings.Trim(rest, "?") != "" {
			return false
		}
	}
	return true
}

func storiesOfHeirs() map[string]func(*site) {
	stories := map[string]func(*site){}
	for i, way := range []string{"in order", "backwards", "in order with restarts", "backwards with restarts"} {
		for name, r := range reloads {
			stories[fmt.Sprintf("in a reload %s %s", name, way)] = func(s *site) { r.tell(s, phase, i%2 == 1, i >= 2) }
		}
		for name, r := range quickReloads {
			stories[fmt.Sprintf("in quick reloads %s %s", name, way)] = func(s *site) { r.tell(s, quickPhase, i%2 == 1, i >= 2) }
		}
	}
	stories["a dead job that is added after a mended one has its series is no heir"] = func(s *site) {
		s.restart(sumRule)
		old, mended, dead := label("job", "a"), label("job", "b"), label("job", "d")
		s.send(s.series(0, "5s", old), s.up(0, "10s", old))
		s.send(s.series(2, "555555", mended), s.up(2, "111111", mended), s.up(5, "000", dead))
		s.awaitAnswer()
		s.wait(settling)
		s.expect("5?555555?")
	}
	stories["a second reload beside a dead module retracts nothing since the first"] = func(s *site) {
		s.restart(sumRule)
		of := func(module prompb.Label, rack string) []prompb.Label {
			return []prompb.Label{module, label("rack", rack)}
		}
		s.send(s.series(0, "55", of(moduleA, "1")...), s.up(0, "11", of(moduleA, "1")...), s.up(0, "00", of(moduleB, "1")...))
		s.send(s.series(2, "s", of(moduleA, "1")...), s.up(2, "s", of(moduleA, "1")...), s.up(2, "s", of(moduleB, "1")...))
		s.awaitAnswer()
		s.wait(2 * founding)
		s.send(s.series(2, "5555", of(moduleA, "2")...), s.up(2, "1111", of(moduleA, "2")...), s.up(2, "0000", of(moduleB, "2")...))
		s.wait(settling)
		s.send(s.up(6, "000", of(moduleB, "3")...), s.up(6, "111", of(moduleA, "3")...))
		s.send(s.series(6, "s", of(moduleA, "2")...), s.up(6, "s", of(moduleA, "2")...))
		s.send(s.series(6, "555", of(moduleA, "3")...), s.up(6, "s", of(moduleB, "2")...))
		s.wait(settling)
		s.send(s.series(8, "6", of(moduleA, "3")...)) // this retraction shows that any before it have arrived
		s.wait(settling)
		s.expectRetracted("        x")
		s.expectComplete(2, 7)
	}
	stories["a job fails from its renaming on, for which one twin is late"] = func(s *site) {
		s.restart(sumRule)
		r := reload{targets: map[string]string{"a": "5555555555", "b": "3333      ", "c": "    xxxxxx"}}
		for slot := range int64(8) {
			for lag, twin := range []string{"x", "y"} {
				for _, request := range r.requests(s, slot+2-2*int64(lag), 1) {
					request.Labels = append(request.Labels, replicaOf(twin))
					s.send(later(int64(lag)*(2*interval+interval/3), request))
				}
			}
			if slot == 0 {
				s.awaitAnswer()
			}
			s.wait(interval * time.Millisecond)
		}
		for slot := int64(6); slot < 10; slot++ {
			s.awaitUnknown(slot)
		}
	}
	stories["twins mend a job and rename it and a dead one, without markers"] = func(s *site) {
		s.restart(sumRule)
		const slots = 30
		for slot := range int64(slots) {
			for lag, twin := range []string{"x", "y"} {
				of := func(job string) []prompb.Label { return []prompb.Label{label("job", job), replicaOf(twin)} }
				send := func(series ...prompb.TimeSeries) {
					for _, one := range series {
						s.send(later(int64(lag)*interval/3, one))
					}
				}
				switch {
				case slot < 3:
					send(s.up(slot, "0", of("d")...), s.series(slot, "5", of("a")...), s.up(slot, "1", of("a")...))
				case slot < 6+2*int64(lag):
					send(s.up(slot, "0", of("d")...), s.up(slot, "0", of("a")...))
					if slot == 3 {
						send(s.series(slot, "s", of("a")...))
					}
				default:
					send(s.up(slot, "0", of("e")...), s.series(slot, "5", of("b")...), s.up(slot, "1", of("b")...))
				}
				if slot == 0 {
					s.awaitAnswer()
				}
				s.wait(interval / 2 * time.Millisecond)
			}
		}
		s.expectComplete(9, slots-2)
	}
	stories["no scrape is lost as a series that has ended is forgotten"] = func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "1s", c), s.series(0, "11", a), s.series(0, "11", b))
		s.awaitAnswer()
		for slot := int64(2); slot < 16; slot++ {
			s.wait(interval * time.Millisecond)
			s.send(s.series(slot, "1", a))
			s.send(s.series(slot, "1", b))
		}
		s.wait(settling)
		s.expect("3222222222222222?")
	}
	stories["a job that is down may be renamed without markers"] = func(s *site) {
		s.restart(sumRule)
		old, renamed := label("job", "a"), label("job", "b")
		s.send(s.series(0, "5s", old), s.up(0, "10", old), s.series(0, "11"), s.up(0, "11"))
		s.awaitAnswer()
		s.send(s.series(2, "1"), s.up(2, "1"), s.up(2, "0", renamed))
		for slot := int64(3); slot < 14; slot++ {
			s.send(s.series(slot, "5", renamed), s.up(slot, "1", renamed), s.series(slot, "1"), s.up(slot, "1"))
			s.wait(interval * time.Millisecond)
		}
		s.expect("6??66666666666?")
	}
	stories["a dead job that is scraped less often is no heir"] = func(s *site) {
		s.restart(sumRule)
		r := reload{targets: map[string]string{"a": "5555555555555555", "b": "33333           ", "n": "     -----------"}}
		for slot := range int64(16) {
			if slot%4 == 0 {
				s.send(s.up(slot, "0", label("job", "d")))
			}
			if s.send(r.requests(s, slot, 1)...); slot == 0 {
				s.awaitAnswer()
			}
			s.wait(interval * time.Millisecond)
		}
		s.expect("8888855555555555?")
	}
	stories["a renaming that breaks a job is undone and made again, without markers"] = func(s *site) {
		s.restart(sumRule)
		r := reload{targets: map[string]string{"a": "55555555", "b": "3 3     ", "c": " x xxxxx"}}
		for slot := range int64(8 * quickPhase) {
			s.send(slices.DeleteFunc(r.requests(s, slot, quickPhase), func(ts prompb.TimeSeries) bool { return math.IsNaN(ts.Samples[0].Value) })...)
			if slot == 0 {
				s.awaitAnswer()
			}
			s.wait(interval * time.Millisecond)
		}
		s.send(s.series(24, "55", label("job", "a")), s.up(24, "11", label("job", "a")), s.series(24, "33", label("job", "c")), s.up(24, "11", label("job", "c")))
		s.wait(settling)
		if got := s.standing(s.held(26), 26); strings.Contains(got, "5") || !strings.HasSuffix(got, "8") {
			s.t.Errorf("got %s, want no sum but 8", got)
		}
	}
	for _, other := range []string{"5s", "2m"} {
		stories["the up of a job that is scraped every "+other+" leaves a sum its interval"] = func(s *site) {
			s.restart(sumRule)
			for slot := range int64(8) {
				if s.send(s.series(slot, "5", label("job", "a")), s.up(slot, "1", label("job", "a"))); slot == 0 {
					s.awaitAnswer()
				}
				r := post(later(3000, s.up(slot, "1", label("job", "n"))))
				r.URL.RawQuery = "interval=" + other
				expectReply(s.t, s.handler, r, http.StatusNoContent, "")
				s.Each(func(_ string, source *spool.Source) {
					if want := client.Duration(cadence.Hold(interval)); source.Interval != want {
						s.t.Errorf("the hold is %v, want %v", source.Interval, want)
					}
				})
				s.wait(interval * time.Millisecond)
			}
			s.expect("55555555?")
			s.expectComplete(0, 7)
		}
	}
	return stories
}

// A target's marker may be late for the failure of an heir, which keeps only those that are known to have left.
func TestAVacancyDoesNotOpenAgainWhenItsSuccessorIsForgotten(t *testing.T) {
	f := &feed{request: &request{interval: interval}}
	for i := range int64(4) {
		began, end := (1+10*i)*interval, (10+10*i)*interval
		p := tenure{target: i + 1, began: began, end: end, marker: end + interval, lastUp: end, gave: model.Span{From: began, To: end + 1}}
		f.tenures = append(f.tenures, p)
	}
	f.tenures[2].unheard, f.tenures[3].marker = departure.Milliseconds(), 0
	f.forgetTenures(f.vacancies())
	if len(f.tenures) != 1 || f.tenures[0].target != 4 || f.vacancies() != nil {
		t.Errorf("got %+v", f.tenures)
	}
}
