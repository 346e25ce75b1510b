package series

import (
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// numbering gives each series of one metric a number, whichever files and heads have it.
type numbering struct {
	prefix  string
	series  []scrape.Series
	numbers map[string]int32 // by their labels
	// Whoever numbers series asks the meter whether it may go on.
	meter *meter
	bytes int
}

// numberBytes is the memory of a numbered series beyond its text, with its places in the lists that go by numbers.
const numberBytes = 128

func (n *numbering) reset(prefix string, m *meter) {
	m.free(n.bytes)
	n.meter, n.bytes = m, 0
	if len(n.series) > 256 || n.numbers == nil { // clearing takes as long as the map was ever large
		n.numbers = map[string]int32{}
	}
	clear(n.numbers)
	clear(n.series)
	n.prefix, n.series = prefix, n.series[:0]
}

func (n *numbering) ofLabels(labels []byte) int32 {
	if name, known := n.numbers[string(labels)]; known {
		return name
	}
	return n.add(scrape.Series(n.prefix + string(labels)))
}

func (n *numbering) of(s scrape.Series) int32 {
	if name, known := n.numbers[string(s[len(n.prefix):])]; known {
		return name
	}
	return n.add(s)
}

func (n *numbering) add(s scrape.Series) int32 {
	name := int32(len(n.series))
	_ = n.meter.raise(&n.bytes, n.bytes+numberBytes+len(s)) // a refusal lasts
	n.series = append(n.series, s)
	n.numbers[n.labels(name)] = name
	return name
}

func (n *numbering) labels(name int32) string { return string(n.series[name][len(n.prefix):]) }
