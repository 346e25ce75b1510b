package web

import (
	"strings"
	"testing"
	"time"
)

func TestTicksFollowAZonesClocksAndMonths(t *testing.T) {
	london, err := time.LoadLocation("Europe/London")
	if err != nil {
		t.Fatal(err)
	}
	at := func(month time.Month, day, hour int) int64 {
		return time.Date(2026, month, day, hour, 0, 0, 0, london).UnixMilli()
	}
	for want, span := range map[string][2]int64{
		"25 Oct, 01:00, 01:00, 02:00, 03:00":               {at(10, 25, 0), at(10, 25, 3)},
		"29 Mar, 02:00, 03:00, 04:00":                      {at(3, 29, 0), at(3, 29, 4)},
		"24 Oct, 25 Oct, 26 Oct, 27 Oct":                   {at(10, 23, 5), at(10, 27, 3)},
		"Mar 2026, May 2026, Jul 2026, Sep 2026, Nov 2026": {at(3, 1, 0), at(11, 1, 0)},
	} {
		var labels []string
		for _, tick := range timeAxis(span[0], span[1], 5, london).ticks {
			labels = append(labels, tick.Label)
		}
		if got := strings.Join(labels, ", "); got != want {
			t.Errorf("the ticks are %s; want %s", got, want)
		}
	}
}
