package node

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// warnDays is how long before its disk is full a node says so.
	warnDays = 7
	// A disk with less room than this share of the node's data is warned of whatever the trend, which is
	// not known in the first day after a start. With 90 days kept, that is about two days' data.
	leastRoomShare = 50
)

func leastRoom(stored int64) int64 { return leastReserve + stored/leastRoomShare }

// room follows the free space of the node's disk. It is safe for concurrent use.
type room struct {
	// lacked is by how many bytes the disk was too full for the last day that was to be converted.
	lacked atomic.Int64

	mu sync.Mutex
	// hourly has the free bytes of the last 25 hours. Data comes all day and leaves at midnight, so only
	// the same hour of two days shows a trend.
	hourly  []int64
	next    time.Time
	warning error
}

// note takes the bytes that are free at some time, and those that the node's shards hold.
func (r *room) note(now time.Time, free, stored int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !now.Before(r.next) {
		r.hourly, r.next = append(r.hourly[max(len(r.hourly)-24, 0):], free), now.Truncate(time.Hour).Add(time.Hour)
	}
	var daily int64
	if len(r.hourly) == 25 {
		daily = r.hourly[0] - r.hourly[24]
	}
	const remedy = "make room, add nodes, or shorten the retention"
	switch {
	case free < leastRoom(stored):
		r.warning = errors.New("the disk is nearly full; " + remedy + ", and free 2 MiB on each disk if that deletes nothing")
	case free < warnDays*daily:
		r.warning = fmt.Errorf("the disk will be full within %d days at the last day's rate; %s", free/daily+1, remedy)
	default:
		r.warning = nil
	}
}

func (r *room) trouble() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.warning
}
