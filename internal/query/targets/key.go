package targets

import (
	"iter"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/catalog"
)

// Key has the value of each label that a question groups by, each followed by the byte 0xff. That of a target is
// [Open] where it fixes none. A group's sources are those whose keys it fits.
type Key string

// Open is a byte that UTF-8 never has.
const Open, valueEnd = "\xfe", "\xff"

// NewKey joins the values that some names have.
func NewKey(names []string, value func(name string) string) Key {
	return Key(appendKey(nil, names, value))
}

func appendKey(b []byte, names []string, value func(name string) string) []byte {
	for _, name := range names {
		b = append(append(b, value(name)...), valueEnd...)
	}
	return b
}

// Values yields each value and its index.
func (k Key) Values() iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for i := 0; k != "" && yield(i, k.next()); {
			i++
		}
	}
}

// Value returns one, by its index.
func (k Key) Value(i int) string {
	for range i {
		k.next()
	}
	return k.next()
}

// next takes the first value off.
func (k *Key) next() string {
	value, rest, _ := strings.Cut(string(*k), valueEnd)
	*k = Key(rest)
	return value
}

// IsOpen tells whether any value is.
func (k Key) IsOpen() bool { return strings.Contains(string(k), Open) }

// Fits tells whether the key has all the values that another fixes.
func (k Key) Fits(other Key) bool {
	for _, value := range other.Values() {
		if own := k.next(); value != Open && value != own {
			return false
		}
	}
	return true
}

// meets tells whether some group fits both keys.
func (k Key) meets(other Key) bool { return k.joined(other).Fits(other) }

// joined returns the key with the values of another where it is open.
func (k Key) joined(other Key) Key {
	return k.zip(other, func(own, value string) string {
		if own == Open {
			return value
		}
		return own
	})
}

// opened returns the key, open wherever another is.
func (k Key) opened(other Key) Key {
	return k.zip(other, func(own, value string) string {
		if value == Open {
			return Open
		}
		return own
	})
}

// shape returns the key with each fixed value empty.
func (k Key) shape() Key { return Key("").opened(k) }

func (k Key) zip(other Key, pick func(own, value string) string) Key {
	b := make([]byte, 0, 64)
	for _, value := range other.Values() {
		b = append(append(b, pick(k.next(), value)...), valueEnd...)
	}
	return Key(b)
}

// Compare orders keys by their values. An open one comes last.
func (k Key) Compare(other Key) int {
	for i := range min(len(k), len(other)) {
		if k[i] != other[i] {
			return int(k[i]+1) - int(other[i]+1) // the end of a value wraps to 0
		}
	}
	return 0
}

// KeyOf returns the key of a stream or a target.
func (q *Question) KeyOf(s catalog.Source) Key { return Key(q.appendKeyOf(nil, s)) }

func (q *Question) appendKeyOf(b []byte, s catalog.Source) []byte {
	if s.Target == nil {
		return appendKey(b, q.By, s.Machine.Label)
	}
	return appendKey(b, q.By, func(name string) string {
		if value := s.FixedLabel(name); value != "" || q.Scrapes {
			return value
		}
		return Open
	})
}

// SetCommon sets [Question.Common], given all the targets that match.
func (q *Question) SetCommon(targets []catalog.Selected) {
	q.Common = NewKey(q.By, func(name string) string {
		for i := 0; i < len(targets) && name != catalog.SiteLabel && name != catalog.MachineLabel && !q.Scrapes; i++ {
			for _, s := range targets[i].Sources {
				if s.FixedLabel(name) == "" {
					return Open
				}
			}
		}
		return ""
	})
}

// Keys is a set of keys with something for each, in which those that a group fits are quick to find.
type Keys[T any] struct {
	Of     map[Key]T
	shapes []Key // of the open ones
}

// Put adds a key.
func (s *Keys[T]) Put(k Key, item T) {
	if s.Of == nil {
		s.Of = map[Key]T{}
	}
	if s.Of[k] = item; k.IsOpen() && !slices.Contains(s.shapes, k.shape()) {
		s.shapes = append(s.shapes, k.shape())
	}
}

// FittedBy yields the keys that one fits. That itself comes last.
func (s *Keys[T]) FittedBy(k Key) iter.Seq2[Key, T] {
	return func(yield func(Key, T) bool) {
		for _, shape := range s.shapes {
			wider := k.opened(shape)
			if item, has := s.Of[wider]; has && wider != k && wider.Opens() == shape.Opens() && !yield(wider, item) {
				return
			}
		}
		if item, has := s.Of[k]; has {
			yield(k, item)
		}
	}
}

// Opens returns the number of open values.
func (k Key) Opens() int { return strings.Count(string(k), Open) }

// unseen yields a key for each set of sources that an unlisted group can have: the open keys, and all that they make
// together.
func (s *Keys[T]) unseen() iter.Seq[Key] {
	return func(yield func(Key) bool) {
		var all []Key
		byShape := map[Key][]Key{}
		for k := range s.Of {
			if k.IsOpen() {
				all, byShape[k.shape()] = append(all, k), append(byShape[k.shape()], k)
			}
		}
		// meeting has, for two shapes, the keys of the second by the values that both fix.
		meeting, made := map[[2]Key]map[Key][]Key{}, map[Key]bool{}
		for i := 0; i < len(all) && yield(all[i]); i++ {
			for _, shape := range s.shapes {
				k, pair := all[i], [2]Key{all[i].shape(), shape}
				if meeting[pair] == nil {
					meeting[pair] = byValues(byShape[shape], k)
				}
				for _, other := range meeting[pair][k.opened(shape)] {
					both := k.joined(other)
					if _, has := s.Of[both]; !has && !made[both] {
						all, made[both] = append(all, both), true
					}
				}
			}
		}
	}
}

// byValues sorts keys by their values for the labels that another fixes.
func byValues(keys []Key, other Key) map[Key][]Key {
	sorted := map[Key][]Key{}
	for _, k := range keys {
		sorted[k.opened(other)] = append(sorted[k.opened(other)], k)
	}
	return sorted
}
