package series

import (
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/model/scrape"
)

// vocabulary is the metrics of a band, with the names of their labels. Finding those takes a read for each metric. But a band never
// changes, and most bands have the same vocabulary, so the node's [Room] keeps the vocabularies and a band only an id.
type vocabulary struct {
	id      vocabularyID
	metrics []vocabularyMetric
}

type vocabularyMetric struct {
	name   string
	labels []string // in order, and not nil
}

// vocabularyID is the hash of a vocabulary's contents.
type vocabularyID [sha256.Size]byte

// noVocabulary is the id in a band whose vocabulary is too large to keep.
var noVocabulary vocabularyID

const mostVocabularyBytes = 1 << 20

// vocabulary returns the one with an id, or nil unless it is kept.
func (r *Room) vocabulary(id *vocabularyID) *vocabulary {
	if r == nil || id == nil {
		return nil
	}
	v, _ := r.vocabularies.Get(*id)
	return v
}

// readVocabulary returns the vocabulary of the cursor's band, or nil if it is too large. The room then keeps it.
func (c *cursor) readVocabulary(room *Room) (*vocabulary, error) {
	const metricBytes, labelBytes = 64, 32
	v, hash, size, names := new(vocabulary), sha256.New(), 0, map[string]bool{}
	addLabels := func(_ int, labels []byte) error {
		for name := range scrape.Series(prefixEnd + string(labels)).Labels() {
			if !names[name] {
				names[strings.Clone(name)], size = true, size+labelBytes+len(name)
			}
		}
		if size > mostVocabularyBytes {
			return errTooMany
		}
		return nil
	}
	for m := range c.metrics {
		prefix := string(c.prefix(m))
		size += metricBytes + len(prefix)
		clear(names)
		err := c.turnTo(prefix)
		if err == nil && c.hasMetric {
			err = c.eachName(addLabels)
		}
		if errors.Is(err, errTooMany) {
			c.vocabulary.Store(&noVocabulary)
			return nil, nil
		}
		if err != nil {
			return nil, err
		}
		labels := slices.AppendSeq(make([]string, 0, len(names)), maps.Keys(names))
		slices.Sort(labels)
		v.metrics = append(v.metrics, vocabularyMetric{strings.TrimSuffix(prefix, prefixEnd), labels})
		hash.Write([]byte(prefix + strings.Join(labels, prefixEnd) + "\xfe")) // UTF-8 has neither byte
	}
	v.id = vocabularyID(hash.Sum(nil))
	c.vocabulary.Store(new(v.id))
	if room != nil {
		v = room.vocabularies.Add(v.id, v, int64(size))
	}
	return v, nil
}
