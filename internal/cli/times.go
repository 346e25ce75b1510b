package cli

import (
	"fmt"
	"net/url"
	"strconv"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

// leastTyped is the least number, other than 0, that a person can mean as Unix milliseconds: March 1973.
// Smaller ones are years, dates or seconds.
const leastTyped = 1e11

// parseTime is parseTimeIn for UTC.
func parseTime(text string, now time.Time) (int64, error) { return parseTimeIn(text, now, time.UTC) }

// parseTimeIn reads a time as the API does, but refuses numbers that a person cannot mean as milliseconds.
func parseTimeIn(text string, now time.Time, zone *time.Location) (int64, error) {
	ms, err := wire.ParseTimeIn(text, now, zone)
	if _, notNumber := strconv.ParseInt(text, 10, 64); err == nil && notNumber == nil && ms > 0 && ms < leastTyped {
		return 0, fmt.Errorf("%q would be Unix milliseconds, and so %s: write a date as 2027-01-05", text, clock(ms))
	}
	return ms, err
}

// fixTimes replaces the times that a person has given for a question by plain ones. Only the archive knows what has settled.
func (c *Connection) fixTimes(v url.Values, now time.Time, settled func(*client.Client) (int64, error)) error {
	zone, err := wire.LoadZone(v.Get("tz"))
	if err != nil {
		return usageError(err)
	}
	err = wire.ResolveSettled(v, func() (int64, error) {
		archive, err := c.asker()
		if err != nil {
			return 0, err
		}
		defer archive.Close()
		return settled(archive)
	})
	if client.HasCode(err, client.CodeInvalid) {
		return usageError(err)
	} else if err != nil {
		return err
	}
	for _, name := range []string{"time", "from", "to"} {
		if v.Get(name) == "" {
			continue
		}
		ms, err := parseTimeIn(v.Get(name), now, zone)
		if err != nil {
			return usageError(fmt.Errorf("--%s: %w", name, err))
		}
		v.Set(name, clock(ms))
	}
	return nil
}

// clockIn spells a time in RFC 3339, with a zone's offset.
func clockIn(ms int64, zone *time.Location) string {
	return time.UnixMilli(ms).In(zone).Format(time.RFC3339Nano)
}
