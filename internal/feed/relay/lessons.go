package relay

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// A lesson is the hash of something that [ownLabels] has found out about a series. The memo of its source keeps it,
// since after a restart that series may come before whatever showed it.
type lesson int64

// The kinds of lesson.
const (
	// onOwnUp and onOtherUp: a replica label has come with the up of a target, or with another if it has none.
	onOwnUp = 1 + iota
	onOtherUp
	// timesApart: the variants of a series have times of their own.
	timesApart
)

// maxLessons is how many a source keeps, and one more for each member of a sum.
const maxLessons = 64

func lessonOf(kind uint64, address string, subject int64, labels uint64) lesson {
	var b [24]byte
	binary.LittleEndian.PutUint64(b[:], kind)
	binary.LittleEndian.PutUint64(b[8:], uint64(subject))
	binary.LittleEndian.PutUint64(b[16:], labels)
	return lesson(xxh3.HashSeed(b[:], xxh3.HashString(address)))
}

// finding says whether a lesson holds.
type finding struct {
	lesson lesson
	holds  bool
}

type sourceLesson struct {
	key
	lesson lesson
}

// resume takes up the lessons of a source in the spool.
func (o *ownLabels) resume(k key, lessons []lesson) {
	if o.resumed == nil {
		o.resumed = map[sourceLesson]int64{}
	}
	for _, l := range lessons {
		o.resumed[sourceLesson{k, l}] = 0
	}
}

func (o *ownLabels) wasKnown(k key, l lesson) bool {
	_, has := o.resumed[sourceLesson{k, l}]
	return has
}

// confirming is how long, beyond an interval, a series may come with a sender's label before an up does.
const confirming = 20 * time.Second

// leanOn notes that a series has come for which only a lesson from before the start speaks, and tells whether there is one.
// The sender may have changed its labels since, so the lesson is dropped unless an up soon confirms it.
func (o *ownLabels) leanOn(d *delivery, l lesson, now, interval int64) bool {
	since, has := o.resumed[sourceLesson{d.key, l}]
	switch {
	case !has:
	case since == 0 || now < since:
		o.resumed[sourceLesson{d.key, l}] = now
	case now-since > interval+confirming.Milliseconds():
		delete(o.resumed, sourceLesson{d.key, l})
		d.findings = append(d.findings, finding{l, false})
	}
	return has
}

// learn puts the findings of the delivery in the memo. The lessons that were confirmed longest ago make room.
func (f *feed) learn() {
	for _, found := range f.findings {
		if f.lessons = slices.DeleteFunc(f.lessons, func(l lesson) bool { return l == found.lesson }); found.holds {
			f.lessons = append(f.lessons[max(len(f.lessons)+1-maxLessons-len(f.members), 0):], found.lesson)
		}
	}
}
