package relay

import (
	"maps"
	"slices"
	"sort"

	"github.com/lacuna-archive/lacuna/model"
)

// timeline has the passed labels under which the spool has been told to count a machine, in order. The first reach back for ever.
type timeline []labelsFrom

// labelsFrom is labels from a slot boundary on. since is the time of the sample that brought them. They are never changed in place.
type labelsFrom struct {
	labels      map[string]string
	from, since int64
}

func (l timeline) latest() labelsFrom {
	if len(l) == 0 {
		return labelsFrom{}
	}
	return l[len(l)-1]
}

func (l timeline) place(t int64) int {
	return max(sort.Search(len(l), func(i int) bool { return l[i].from > t })-1, 0)
}

func (l timeline) at(t int64) map[string]string {
	if len(l) == 0 {
		return nil
	}
	return l[l.place(t)].labels
}

func (l timeline) span(i int) model.Span {
	span := model.Span{From: l[i].from * one(i > 0), To: model.Forever}
	if i+1 < len(l) {
		span.To = l[i+1].from
	}
	return span
}

// takesUp tells whether a label has been given the value of a showing during that.
func (l timeline) takesUp(name string, s *showing) bool {
	for i := 1; i < len(l); i++ {
		if l[i].labels[name] == s.value && l[i-1].labels[name] != s.value && s.first == l[i].since {
			return true
		}
	}
	return false
}

// with gives a label a value in some time, which lies within one entry.
func (l timeline) with(name, value string, span model.Span, since int64) timeline {
	i := l.place(span.From)
	parts := timeline{l[i], {withLabel(l[i].labels, name, value), span.From, since}, {l[i].labels, span.To, span.To}}
	if span.To == l.span(i).To {
		parts = parts[:2]
	}
	if span.From == l[i].from {
		parts = parts[1:]
	}
	return slices.Concat(l[:i], parts, l[i+1:])
}

func withLabel(labels map[string]string, name, value string) map[string]string {
	next := map[string]string{}
	maps.Copy(next, labels)
	if next[name] = value; value == "" {
		delete(next, name)
	}
	return next
}
