package ingest

import (
	"bytes"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// liveAge is the age up to which a reading is live.
	liveAge = 2 * time.Minute
	// fewOld old readings do not make a request backlog.
	fewOld = wire.FewReadings
	// rememberedSites bounds what is kept about sites that have no request in hand.
	rememberedSites = 1 << 14
)

// census is what decides the lane of a write, as far as that has been seen. A mark counts as a reading.
type census struct {
	// machine and time are those of the first fact. They are zero if it does not show them.
	machine   string
	time      int64
	old, live int
}

func (c *census) add(time, liveSince int64, readings int) {
	if time < liveSince {
		c.old += readings
	} else {
		c.live += readings
	}
}

// mostlyOld tells that a write is backlog whatever comes first.
func (c *census) mostlyOld() bool { return c.old > fewOld && c.old > c.live }

func (c *census) beginsOld(liveSince int64) bool { return c.time != 0 && c.time < liveSince }

func censusOf(w *wire.Write, liveSince int64) (c census) {
	for i := range w.Runs {
		c.add(firstTime(&w.Runs[i]), liveSince, w.Runs[i].Len())
	}
	for i := range w.Marks {
		c.add(w.Marks[i].Through, liveSince, 1)
	}
	return c
}

func firstTime(r *wire.Run) int64 {
	if len(r.Times) > 0 {
		return r.Times[0]
	}
	return r.Time
}

// skimJSON takes the census of a write, or of its beginning. It leaps from string to string, and checks nothing, so
// it may come before the request's turn. The decoder finds whatever is wrong.
func skimJSON(body []byte, liveSince int64) (c census) {
	var (
		name           []byte // of the member whose value comes next
		time           int64
		readings, seen int
	)
	endFact := func() {
		if seen++; seen == 1 {
			c.time = time
		}
		if time != 0 {
			c.add(time, liveSince, max(readings, 1))
		}
		time, readings = 0, 0
	}
	for len(body) > 0 {
		between, quoted, rest := cutString(body)
		switch string(name) {
		case `"machine"`:
			if seen == 0 && len(quoted) > 0 {
				machine, _ := text(quoted)
				c.machine = string(machine)
			}
		case `"time"`, `"times"`, `"through"`:
			number := bytes.TrimLeft(between, ":[ \t\r\n")
			if end := bytes.IndexAny(number, ",]} \t\r\n"); end > 0 {
				if t, err := parseInteger(number[:end]); err == nil && t != 0 {
					time = t
				}
			}
		case `"values"`:
			readings = bytes.Count(between, []byte(","))
		}
		if bytes.IndexByte(between, '}') >= 0 {
			endFact()
		}
		if body, name = rest, nil; bytes.HasPrefix(bytes.TrimLeft(rest, " \t\r\n"), []byte(":")) {
			name = quoted
		}
	}
	endFact()
	return c
}

// cutString cuts JSON around its first whole string, which keeps its quotes.
func cutString(b []byte) (before, quoted, after []byte) {
	from := bytes.IndexByte(b, '"')
	if from < 0 {
		return b, nil, nil
	}
	for i := from + 1; i < len(b); i++ {
		switch b[i] {
		case '\\':
			i++
		case '"':
			return b[:from], b[from : i+1], b[i+1:]
		}
	}
	return b[:from], nil, nil
}

// disguises remembers the sites whose requests began like live ones, and turned out to be backlog. Requests of a like
// shape are then taken for backlog from the start, or each try would be read and decoded ahead of live writes.
type disguises struct{ bySite *lru.Cache[string, disguise] }

type disguise struct {
	shape
	seen time.Time
}

// disguiseLasts outlasts the pauses of a client that gets 429.
const disguiseLasts = time.Minute

// shape is what the head of a request tells of its size: the counts if it is binary, and else the bytes, or -1.
type shape struct{ bytes, facts, readings int64 }

func (s shape) like(o shape) bool {
	near := func(a, b int64) bool { return a == b || a <= 2*b && b <= 2*a }
	return near(s.bytes, o.bytes) && near(s.facts, o.facts) && near(s.readings, o.readings)
}

// slight tells that a request is read and decoded in about the time that refusing it takes.
func (s shape) slight() bool { return s.bytes >= 0 && s.bytes <= headSize && s.readings <= smallWrite }

func newDisguises() disguises {
	bySite, _ := lru.New[string, disguise](rememberedSites) // it fails only for a size below one
	return disguises{bySite}
}

func (d disguises) suspects(site string, s shape) bool {
	if s.slight() {
		return false
	}
	last, known := d.bySite.Peek(site)
	return known && time.Since(last.seen) < disguiseLasts && last.like(s)
}

func (d disguises) note(site string, s shape) {
	if !s.slight() {
		d.bySite.Add(site, disguise{s, time.Now()})
	}
}

func (d disguises) clear(site string) { d.bySite.Remove(site) }
