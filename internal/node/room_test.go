package node

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestADiskWarnsAWeekAheadAndNotForTheDailyRiseAndFall(t *testing.T) {
	const hourly = 1 << 30
	// firstWarning runs a disk that gains 24 GiB a day, of which some expire at midnight.
	firstWarning := func(free, expiring, stored int64) (hour int, text string) {
		var r room
		for hour = range 30 * 24 {
			if free -= hourly; hour%24 == 23 {
				free += expiring
			}
			for minute := range 3 {
				r.note(time.Unix(int64(3600*hour+60*minute), 0), diskUse{free: free, stored: stored})
			}
			if err := r.trouble(); err != nil {
				return hour, err.Error()
			}
		}
		return -1, ""
	}
	if hour, text := firstWarning(20*24*hourly, 0, 0); hour != 13*24 || !strings.Contains(text, "within 7 days") {
		t.Errorf("a disk that lasts 20 days says %q in hour %d", text, hour)
	}
	if hour, text := firstWarning(3*24*hourly, 24*hourly, 90*24*hourly); hour != -1 {
		t.Errorf("a level disk says %q in hour %d", text, hour)
	}
	if hour, text := firstWarning(24*hourly, 0, 90*24*hourly); hour != 0 || !strings.Contains(text, "nearly full") {
		t.Errorf("a disk that lasts a day says %q in hour %d", text, hour)
	}
}

func TestDaysLeftFollowTheShardsGrowthAndNotTheirMoves(t *testing.T) {
	const size = 1 << 40
	var r room
	// Each shard has 2,400 MiB and gains 1 MiB an hour.
	at := func(hour int, shards ...int) string {
		u := diskUse{serving: map[int]int64{}}
		for _, shard := range shards {
			u.serving[shard] = int64(2400+hour) << 20
			u.stored += u.serving[shard]
		}
		u.free = size - u.stored
		r.note(time.Unix(int64(3600*hour), 0), u)
		days := r.daysLeft(240 << 20)
		if days == nil {
			return "unknown"
		}
		return fmt.Sprint(*days)
	}
	for hour := range 60 {
		shards, want := []int{1}, "10"
		switch {
		case hour == 0:
			want = "unknown"
		case hour >= 45:
			shards = []int{2}
		case hour >= 30:
			shards, want = []int{1, 2}, "5"
		}
		if got := at(hour, shards...); got != want {
			t.Errorf("in hour %d, shards %v leave %s days, not %s", hour, shards, got, want)
		}
	}
}

func TestRoomCountsForNewReplicasOnceItHasLastedADay(t *testing.T) {
	var r room
	for minute := range 30 * 60 {
		free := int64(900)
		if minute == 90 {
			free = 100
		}
		disk := r.note(time.Unix(int64(60*minute), 0), diskUse{free: free, stored: 100})
		if recalled := minute >= 90 && minute < 26*60; disk.Room != free+100 || recalled != (disk.LeastRoom == 200) {
			t.Fatalf("in minute %d the disk is %+v", minute, disk)
		}
	}
}

func TestConversionLeavesRoomForReadingsAndSaysWhatItLacks(t *testing.T) {
	const mb, day = 1_000_000, 10
	for _, c := range []struct {
		free, unconverted int64
		may               bool
		says              string
	}{
		{5000, 10_000, true, "<nil>"}, {1000, 10_000, true, "about 3000 MB"}, {410, day, false, "about 20 MB"}, {410, 0, false, "<nil>"},
	} {
		var r room
		u := diskUse{free: c.free * mb, stored: 10_000 * mb, unconverted: c.unconverted * mb}
		if may, says := r.mayConvert(u, day*mb), fmt.Sprint(r.conversionTrouble(u)); may != c.may || !strings.Contains(says, c.says) {
			t.Errorf("%+v: it may convert: %v, and says %s", c, may, says)
		}
	}
}
