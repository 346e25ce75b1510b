package node

import (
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
				r.note(time.Unix(int64(3600*hour+60*minute), 0), free, stored)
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
