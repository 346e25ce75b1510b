package store

import (
	"cmp"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// volumeSet is the volumes that a manifest names. It is replaced, never changed.
type volumeSet struct {
	list []volumeName // by their days
	// summary, unless its serial is 0, has the joined outlines of several, so that a start need not open them. In place of a
	// serial it covers a hash of their names, and so lapses when any of them changes.
	summary volumeName
}

func (v volumeSet) append(b []byte) []byte { return appendVolumeNames(v.summary.append(b), v.list) }

func appendVolumeNames(b []byte, names []volumeName) []byte {
	for _, name := range names {
		b = name.append(b)
	}
	return b
}

func readVolumeSet(r *codec.Reader) volumeSet {
	v := volumeSet{summary: readVolumeName(r)}
	for len(r.B) > 0 {
		v.list = append(v.list, readVolumeName(r))
	}
	return v
}

func (v volumeSet) equal(o volumeSet) bool {
	return v.summary == o.summary && slices.Equal(v.list, o.list)
}

// files returns the volumes and the summary.
func (v volumeSet) files() []volumeName {
	if v.summary.serial == 0 {
		return v.list
	}
	return append(slices.Clip(v.list), v.summary)
}

func (v volumeSet) without(drop func(volumeName) bool) volumeSet {
	if drop(v.summary) {
		v.summary = volumeName{}
	}
	v.list = slices.DeleteFunc(slices.Clone(v.list), drop)
	return v
}

// with puts a volume in the place of any that has the same days.
func (v volumeSet) with(name volumeName) volumeSet {
	v = v.without(func(old volumeName) bool { return old.days == name.days })
	v.list = slices.Insert(v.list, len(v.before(name.span().From)), name)
	return v
}

// before returns those that end by a time.
func (v volumeSet) before(t int64) []volumeName {
	return v.list[:sort.Search(len(v.list), func(i int) bool { return v.list[i].span().To > t })]
}

// covering returns the volume that has the facts of a part, if any does.
func (v volumeSet) covering(p partName) (volumeName, bool) {
	if i := len(v.before(p.day * model.Day)); i < len(v.list) {
		return v.list[i], v.list[i].has(p.day) && p.serial <= v.list[i].covers
	}
	return volumeName{}, false
}

// uncovered returns those of some parts whose facts it may lack. That includes the floor.
func (v volumeSet) uncovered(parts []*part) (newer []*part) {
	for _, p := range parts {
		if _, covered := v.covering(p.partName); !covered {
			newer = append(newer, p)
		}
	}
	return newer
}

// summaryOf returns the name that the summary of some volumes has, but for its file.
func summaryOf(names []volumeName) volumeName {
	return volumeName{days: days{names[0].first, names[len(names)-1].end}, indexName: indexName{covers: xxh3.Hash(appendVolumeNames(nil, names))}}
}

// summarised returns the volumes for which the summary can stand.
func (v volumeSet) summarised() (from, to int) {
	from, to = len(v.before(v.summary.span().From)), len(v.before(v.summary.span().To))
	if from == to || summaryOf(v.list[from:to]).covers != v.summary.covers {
		return 0, 0
	}
	return from, to
}

// volumeDays returns the days of the volume to which one belongs.
func (o *Options) volumeDays(day int64) days {
	const usual = 16
	n := cmp.Or(o.VolumeDays, usual)
	return days{day / n * n, day/n*n + n}
}

func (o *Options) sealBefore() int64 {
	if o.SealBefore == nil {
		return 0
	}
	return o.SealBefore()
}
