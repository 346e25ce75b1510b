package node

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/placement"
)

const (
	// warnDays is how long before its disk is full a node says so.
	warnDays = 7
	// A disk with less room than this share of the node's data is warned of whatever the trend, which is
	// not sure in the first day after a start. With 90 days kept, that is about two days' data.
	leastRoomShare = 50
)

func leastRoom(stored int64) int64 { return leastReserve + stored/leastRoomShare }

// room follows the free space of the node's disk. It is safe for concurrent use.
type room struct {
	// lacked is by how many bytes the disk was too full for the last day that was to be converted.
	lacked atomic.Int64

	mu sync.Mutex
	// hourly has the disk's state at the last 25 hours. Data comes all day and leaves at midnight, so only
	// the same hour of two days shows a sure trend.
	hourly []diskHour
	// daily is the bytes by which the free room shrinks in a day.
	daily   int64
	warning error
}

// diskHour is the disk's use as an hour began, and the least room that the replicas had during it.
type diskHour struct {
	diskUse
	began     time.Time
	leastRoom int64
}

// room returns [placement.Disk.Room].
func (u diskUse) room() int64 { return max(u.free+u.stored, 1) }

// note takes the disk's use at some time, and returns the replicas' room.
func (r *room) note(now time.Time, u diskUse) placement.Disk {
	if u.free == unknownRoom {
		return placement.Disk{}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	hours := len(r.hourly)
	if hours == 0 || now.Sub(r.hourly[hours-1].began) >= time.Hour {
		r.hourly = append(r.hourly[max(hours-24, 0):], diskHour{u, now, u.room()})
		r.daily = dailyLoss(r.hourly)
	}
	const remedy = "make room, add nodes, or shorten the retention"
	switch {
	case u.free < leastRoom(u.stored):
		r.warning = errors.New("the disk is nearly full; " + remedy + ", and free 2 MiB on each disk if that deletes nothing")
	case len(r.hourly) == 25 && u.free < warnDays*r.daily:
		r.warning = fmt.Errorf("the disk will be full within %d days at the last day's rate; %s", u.free/r.daily+1, remedy)
	default:
		r.warning = nil
	}
	disk, current := placement.Disk{Room: u.room(), LeastRoom: u.room()}, &r.hourly[len(r.hourly)-1]
	current.leastRoom = min(current.leastRoom, disk.Room)
	for _, hour := range r.hourly {
		disk.LeastRoom = min(disk.LeastRoom, hour.leastRoom)
	}
	return disk
}

// dailyLoss returns the bytes by which the free room shrinks in a day. A replica that has come or gone is no trend, so
// the shards' growth is taken from the earliest hour at which the node held some of them.
func dailyLoss(hourly []diskHour) (bytes int64) {
	last := hourly[len(hourly)-1]
	for age := len(hourly) - 1; age > 0; age-- {
		var before, after int64
		for shard, was := range hourly[len(hourly)-1-age].serving {
			is, held := last.serving[shard]
			if held {
				before, after = before+was, after+is
			}
		}
		if after > 0 {
			bytes = int64(float64(last.stored)/float64(after)*float64(after-before)) * 24 / int64(age)
			break
		}
	}
	// Other files count only over a whole day, since the log alone swings by more than an hour's data.
	if len(hourly) == 25 {
		bytes += hourly[0].room() - last.room()
	}
	return bytes
}

// daysLeft returns how many whole days some free bytes last, or nil if the disk is not known to be filling.
func (r *room) daysLeft(free int64) *int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case free < leastReserve:
		return new(int64)
	case r.daily > 0:
		return new(free / r.daily)
	}
	return nil
}

func (r *room) trouble() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.warning
}
