package wire

import (
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"
)

// The edges are where the zone's date first shows a new day, week, month or year, as a walk through time finds them.
func TestCalendarEdgesAreWhereTheDateTurns(t *testing.T) {
	const walk = 15 * time.Minute
	units := map[string]func(time.Time) int{
		"day":   func(t time.Time) int { return t.Year()*1000 + t.YearDay() },
		"week":  func(t time.Time) int { year, week := t.ISOWeek(); return year*100 + week },
		"month": func(t time.Time) int { return t.Year()*100 + int(t.Month()) },
		"year":  time.Time.Year,
	}
	// Clocks skip midnight, repeat it, move by half an hour, and skip 30 December 2011.
	for _, name := range []string{
		"", "Europe/London", "America/Sao_Paulo", "America/Havana", "Australia/Lord_Howe",
		"Pacific/Apia", "Asia/Kathmandu",
	} {
		for step, unit := range units {
			c, err := ParseCalendar(step, name)
			if err != nil {
				t.Fatal(err)
			}
			from := time.Date(2011, 7, 14, 13, 0, 0, 0, time.UTC).In(c.Zone)
			to := from.Add(500 * 24 * time.Hour)
			want, latest := []int64{from.UnixMilli()}, unit(from)
			for at := from; at.Before(to); at = at.Add(walk) {
				if unit(at) > latest {
					want, latest = append(want, at.UnixMilli()), unit(at)
				}
			}
			got, err := c.Edges(from.UnixMilli(), to.UnixMilli())
			if want = append(want, to.UnixMilli()); err != nil || !slices.Equal(got, want) {
				t.Errorf("%s in %q: %d edges, want %d others (%v)", step, name, len(got), len(want), err)
			}
		}
	}
}

func TestPlainTimesAreReadInTheirZone(t *testing.T) {
	for _, c := range []struct{ text, zone, want string }{
		{"2027-01-05", "", "2027-01-05T00:00:00Z"},
		{"2027-07", "Europe/London", "2027-06-30T23:00:00Z"},
		{"2027-01-05T14:00", "Asia/Kolkata", "2027-01-05T08:30:00Z"},
		{"2027-01-05 14:00:01.5", "America/Chicago", "2027-01-05T20:00:01.5Z"},
		{"2050-07-01", "Europe/London", "2050-06-30T23:00:00Z"},
		{"2027-01-05T14:00:00Z", "Asia/Kolkata", "2027-01-05T14:00:00Z"},
		{"2018-11-04", "America/Sao_Paulo", "2018-11-04T03:00:00Z"},
		{"2026-03-29T01:30", "Europe/London", "0 times"},
		{"2026-10-25T01:30", "Europe/London", "2 times"},
		{"2027-02-30", "", "not a time"},
		{"1969-12-31", "", "outside the years"},
		{"2027-01-05", "Local", "no time zone"},
		{"2027-01-05", "Europe/Londres", "no time zone"},
	} {
		v := url.Values{"metric": {"m"}, "from": {c.text}, "to": {"2060-01"}, "tz": {c.zone}}
		s, err := ParseSelection(v, time.Now())
		got := time.UnixMilli(s.From).UTC().Format(time.RFC3339Nano)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%s in %q: %s, want %s", c.text, c.zone, got, c.want)
		}
	}
}

func TestWhichStepsFollowTheCalendar(t *testing.T) {
	for params, want := range map[string]bool{
		"step=1d": false, "step=24h&tz=UTC": false, "step=1d12h&tz=UTC": false,
		"step=1d&tz=UTC": true, "step=2w&tz=Asia/Tokyo": true, "step=3mo": true, "step=week": true,
	} {
		v, _ := url.ParseQuery("metric=m&from=2027-01&to=2027-02&" + params)
		q, err := ParseQuery(v, time.Now())
		again, errAgain := ParseQuery(q.Values(), time.Now())
		if err != nil || errAgain != nil || (q.Calendar != "") != want || (q.Step == 0) != want ||
			again.Calendar != q.Calendar {
			t.Errorf("%s: %+v, then %+v (%v, %v)", params, q, again, err, errAgain)
		}
	}
}
