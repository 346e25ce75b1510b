package peers

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// The SQL peers get every advantage that a hand-made schema gives. Sites and
// machines are small integers, and after loading, outside the timing, they build
// a table with a row for each machine and hour and one for each site and hour:
//
//	lacuna_raw(site, machine, epoch, seq, t, v)
//	lacuna_machine_hour(site, machine, hour, n, mean)
//	lacuna_site_hour(site, hour, total)

// rawRow is a row of lacuna_raw. Its epoch is a slot, or 0 for the first.
type rawRow struct {
	site, machine, epoch, seq uint32
	t                         int64
	v                         float64
}

// appendRows appends every reading of w with one of the peers' encodings.
func (s setting) appendRows(b []byte, w *client.Write, encode func([]byte, rawRow) []byte) []byte {
	for i := range w.Runs {
		run := &w.Runs[i]
		m := s.f.Machine(run.Machine)
		for j, v := range run.Values {
			b = encode(b, rawRow{uint32(m.Site.Index), uint32(m.Index), uint32(run.Epoch / sim.Period), uint32(run.Seq) + uint32(j), sim.ReadingTime(run, j), v})
		}
	}
	return b
}

var (
	machineHours = fmt.Sprintf("SELECT site, machine, t - t %% %d AS hour, count(*) AS n, avg(v) AS mean FROM lacuna_raw GROUP BY site, machine, hour", sim.Hour)
	siteHours    = "SELECT site, hour, sum(mean) AS total FROM lacuna_machine_hour GROUP BY site, hour"
)

// askSQL answers with three tab-separated columns: a site or machine, a time and a figure.
// The way to find gaps differs between dialects, so the caller gives it, with a place for the end of the range.
func (s setting) askSQL(ctx context.Context, q question, gapsSQL string, execute func(context.Context, string) ([]byte, error)) (reply, error) {
	within := func(column string) string { return fmt.Sprintf("%s >= %d AND %[1]s < %[3]d", column, q.from, q.to) }
	var sql string
	switch q.row {
	case weekly:
		sql = "SELECT site, hour, total FROM lacuna_site_hour WHERE " + within("hour") + " ORDER BY site, hour"
	case weekOffset:
		sql = bucketsSQL(q, within("t"))
	case siteDay:
		sql = bucketsSQL(q, fmt.Sprintf("site = %d AND %s", q.machine.Site.Index, within("t")))
	case held:
		sql = "SELECT machine, 0, sum(n) FROM lacuna_machine_hour WHERE " + within("hour") + " GROUP BY machine"
	case gaps:
		sql = fmt.Sprintf(gapsSQL, q.to)
	case rawDay:
		sql = fmt.Sprintf("SELECT machine, t, v FROM lacuna_raw WHERE site = %d AND machine = %d AND %s ORDER BY t", q.machine.Site.Index, q.machine.Index, within("t"))
	default:
		return reply{}, errNoSuchThing
	}
	body, err := execute(ctx, sql)
	return reply{time.Now(), func() (cells, error) { return s.sqlCells(q, string(body)) }}, err
}

// bucketsSQL answers from raw rows, as a question must whose buckets are not whole hours.
func bucketsSQL(q question, where string) string {
	return fmt.Sprintf("SELECT site, bucket, sum(mean) FROM ("+
		"SELECT site, machine, t - (t - %d) %% %d AS bucket, avg(v) AS mean FROM lacuna_raw WHERE %s "+
		"GROUP BY site, machine, bucket) GROUP BY site, bucket ORDER BY site, bucket", q.from, q.step, where)
}

func (s setting) sqlCells(q question, body string) (cells, error) {
	found := cells{}
	for line := range strings.Lines(body) {
		var index uint
		var c cell
		var figure float64
		_, err := fmt.Sscan(line, &index, &c.at, &figure)
		switch bySite := q.by == "site" && q.row != rawDay; {
		case err == nil && bySite && index < uint(s.f.Sites):
			c.name = s.f.AllSites[index].Name
		case err == nil && !bySite && index < uint(s.f.Machines):
			c.name = s.f.AllMachines[index].Name
		default:
			return nil, fmt.Errorf("unexpected row %.200q", line)
		}
		found[c] = figure
	}
	return found, nil
}
