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
