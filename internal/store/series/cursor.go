package series

import (
	"sort"
	"weak"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/model"
)

// The lists of a band's directory. The first have a number for each member, and the others for each metric.
const (
	scrapeCounts = iota
	periods
	widestScrapes
	laneCounts
	tickEnds
	jitterEnds
	prefixEnds
	tableBegins
	tableEnds
	directoryLists
)

// contents is the directory of a band, parsed.
type contents struct {
	lists              [directoryLists]codec.List
	metrics            int
	prefixes           []byte
	chained            chained
	jitterAt, chainsAt int64
}

// cursor reads one band, a metric at a time. It keeps what it has read of a target's neighbours.
type cursor struct {
	*band
	used    int // the turn in which it was last needed
	counted int // of its directory, on the meter

	*contents
	own               contents // unless it shares those of the band
	next              int      // the member that a fold expects
	longest, allLanes int64    // once nameBytes needs them

	// These are of the metric to which it has turned.
	numbered                      int // the generation of the numbering, or 0
	hasMetric                     bool
	valuesAt, figuresAt           int64
	headsAt, levelsAt, tableAt    int64
	headEnds                      codec.List // lies in ofTable
	names                         bandNames
	ofDirectory, ofTable, ofTimes window
	ofHeads, ofValues, ofFigures  window
	ofJitter, ofNames             window
}

func (c *cursor) open(b *band, mapped bool) error {
	var mapping *vfs.Mapping
	if from, ok := b.file.from.(interface{ Mapping() *vfs.Mapping }); ok && mapped {
		mapping = from.Mapping()
	}
	c.band, c.numbered, c.longest, c.allLanes = b, 0, 0, 0
	for _, w := range [...]*window{&c.ofDirectory, &c.ofTable, &c.ofTimes, &c.ofHeads, &c.ofValues, &c.ofFigures, &c.ofJitter, &c.ofNames} {
		w.bytes, w.mapping = w.bytes[:0], mapping
	}
	if mapping == nil {
		c.contents = &c.own
		return c.own.read(b, &c.ofDirectory)
	}
	var err error
	c.contents, err = b.sharedContents(mapping)
	return err
}

// sharedContents returns the band's directory, which all questions share until the next collection of garbage. It has the name of
// every metric, so reading it would take a task about one metric longer than its samples do.
func (b *band) sharedContents(mapping *vfs.Mapping) (*contents, error) {
	shared := b.shared.Load()
	if shared != nil {
		d := shared.Value()
		if d != nil {
			return d, nil
		}
	}
	d := new(contents)
	err := d.read(b, &window{mapping: mapping})
	if err == nil {
		b.shared.Store(new(weak.Make(d)))
	}
	return d, err
}

// read parses the directory of a band, and shares the memory of the window.
func (d *contents) read(b *band, from *window) error {
	bytes, err := from.read(b, extent{b.size - b.directory, b.directory}, 0)
	if err != nil {
		return err
	}
	r := codec.Reader{B: bytes}
	d.metrics = r.Int(len(bytes))
	d.chained = chained{int64(r.Int(int(b.size))), r.Int(model.Day), Stretch{r.Int(model.Day), r.Int(model.Day)}}
	for i := range d.lists {
		if i < prefixEnds {
			d.lists[i] = r.List(len(b.members))
		} else {
			d.lists[i] = r.List(d.metrics)
		}
	}
	d.prefixes, d.jitterAt = r.B, d.lists[tickEnds].At(len(b.members)-1)
	d.chainsAt = d.jitterAt + d.lists[jitterEnds].At(len(b.members)-1)
	return b.fail(r.Err())
}

// extentOf returns where thing i lies, given the ends of things that follow each other.
func extentOf(ends *codec.List, i int) (x extent) {
	if i > 0 {
		x.at = ends.At(i - 1)
	}
	x.size = ends.At(i) - x.at
	return x
}

// prefix returns that of a metric of the band.
func (c *cursor) prefix(metric int) []byte {
	x := extentOf(&c.lists[prefixEnds], metric)
	if x.at < 0 || x.size < 0 || x.size > int64(len(c.prefixes))-x.at {
		return nil
	}
	return c.prefixes[x.at:x.end()]
}

// tableHead is enough of a table for all that comes before its names, and for their size.
const tableHead = 8 << 10

// turnTo reads the table of a metric, if the band has it, up to its names.
func (c *cursor) turnTo(prefix string) error {
	m := sort.Search(c.metrics, func(m int) bool { return string(c.prefix(m)) >= prefix })
	c.hasMetric, c.numbered = m < c.metrics && string(c.prefix(m)) == prefix, 0
	if !c.hasMetric {
		return nil
	}
	c.valuesAt, c.tableAt = c.chainsAt+c.chained.size, c.lists[tableBegins].At(m)
	if m > 0 {
		c.valuesAt = c.lists[tableEnds].At(m - 1)
	}
	size := c.lists[tableEnds].At(m) - c.tableAt
	bytes, err := c.ofTable.read(c.band, extent{c.tableAt, min(size, tableHead)}, c.size)
	if err != nil {
		return err
	}
	r := codec.Reader{B: bytes}
	figures := int64(r.Int(int(c.size)))
	c.levelsAt = c.tableAt - int64(r.Int(int(c.size)))
	c.headEnds = r.List(len(c.members))
	c.headsAt = c.levelsAt - c.headEnds.At(len(c.members)-1)
	c.figuresAt = c.headsAt - figures
	text, sound := sizeOfNames(r.B)
	if !sound {
		r.Fail()
	}
	before := int64(len(bytes) - len(r.B))
	c.names.at, c.names.size = extent{c.tableAt + before, size - before}, text
	return c.fail(r.Err())
}

// nameBytes estimates a member's share of the longest text of names in the band.
func (c *cursor) nameBytes(member int) (int64, error) {
	if c.allLanes == 0 {
		for m := range c.metrics {
			if err := c.turnTo(string(c.prefix(m))); err != nil {
				return 0, err
			}
			c.longest = max(c.longest, c.names.size)
		}
		for i := range c.members {
			c.allLanes += c.lists[laneCounts].At(i)
		}
	}
	return c.longest / max(c.allLanes, 1) * c.lists[laneCounts].At(member), nil
}

// head returns what the band says of a member's lanes in the metric. It is empty if there are none.
func (c *cursor) head(member int) ([]byte, error) {
	if !c.hasMetric {
		return nil, nil
	}
	x := extentOf(&c.headEnds, member)
	return c.ofHeads.read(c.band, extent{c.headsAt + x.at, x.size}, c.levelsAt)
}

func (c *cursor) chains() ([]byte, error) {
	return c.ofTimes.read(c.band, extent{c.chainsAt, c.chained.size}, 0)
}

// levels returns those of the metric, or nothing if it has none.
func (c *cursor) levels() ([]byte, error) {
	return c.ofHeads.read(c.band, extent{c.levelsAt, c.tableAt - c.levelsAt}, 0)
}
