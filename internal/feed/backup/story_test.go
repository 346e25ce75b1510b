package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// firstDay is when the stories begin: 30 days ago, so that a retention can make their days expire.
var firstDay = model.Floor(time.Now().UnixMilli(), model.Day) - 30*model.Day

func day(n int) int64 { return firstDay + int64(n)*model.Day }

// story is an archive to which things happen.
type story struct {
	*testing.T
	*client.Client
}

func newStory(t *testing.T) story { return story{t, nodetest.Start(t, 3).Client()} }

func (s story) declare(machines ...client.Machine) { s.Helper(); declare(s.T, s.Client, machines...) }

// run declares a machine at ayr that reads 8 in each hour of some days.
func (s story) run(name string, from, to int) {
	s.Helper()
	s.declare(hourly(name, "ayr", new(day(from)), 64))
	s.write(name, from, from, to)
}

// write saves the readings of some days, for a machine that has taken one in each hour since its start.
func (s story) write(name string, start, from, to int) {
	s.Helper()
	run := eights(name, day(from), 24*(to-from))
	run.Epoch, run.Seq = day(start), 1+24*int64(from-start)
	write(s.T, s.Client, client.Write{Runs: []client.Run{run}})
}

func (s story) relabel(name string, term, since int) {
	s.Helper()
	s.declare(client.Machine{Name: name, Term: term, Since: new(day(since)), Labels: map[string]string{"rack": fmt.Sprint(term)}})
}

// expireBefore has the days before one expire.
func (s story) expireBefore(n int) {
	s.Helper()
	today := int((time.Now().UnixMilli() - firstDay) / model.Day)
	check(s, s.SetRetention(s.Context(), wire.RetentionChange{Retention: fmt.Sprint(today-n-1, "d"), Confirm: true}))
	waittest.Eventually(s.T, "the days expire", func() bool {
		cluster, err := s.CurrentCluster(s.Context())
		return err == nil && cluster.Horizon >= day(n)
	})
}

// backUpOn returns a backup that says it was made at the beginning of some day.
func (s story) backUpOn(n int) []byte {
	s.Helper()
	return rewrite(s.T, backUp(s.T, s.Client), func(h *Header) { h.Began, h.Covered[len(h.Covered)-1].To = day(n), day(n) }, nil)
}

// rewrite returns a backup with another header. With totals, it has those, and no readings.
func rewrite(t *testing.T, file []byte, change func(*Header), totals *Totals) []byte {
	t.Helper()
	r, err := newFileReader(bytes.NewReader(file))
	check(t, err)
	var out bytes.Buffer
	change(&r.header)
	w, err := newFileWriter(&out, r.header.format())
	check(t, errors.Join(err, w.writeJSON(headerFrame, r.header)))
	for {
		kind, packed, err := r.next()
		if errors.Is(err, io.EOF) {
			break
		}
		if check(t, err); kind != readingsFrame || totals == nil {
			check(t, w.write(kind, packed))
		}
	}
	if totals == nil {
		totals = r.totals
	}
	check(t, w.writeJSON(endFrame, totals))
	return out.Bytes()
}

// rewriteMachines returns a backup with other entries.
func rewriteMachines(t *testing.T, file []byte, change func(*client.Machine)) []byte {
	t.Helper()
	r, err := newFileReader(bytes.NewReader(file))
	check(t, err)
	var out bytes.Buffer
	w, err := newFileWriter(&out, r.header.format())
	check(t, errors.Join(err, w.writeJSON(headerFrame, r.header)))
	machines, next, err := readMachines(r)
	for i := range machines {
		change(&machines[i])
	}
	check(t, errors.Join(err, w.writeJSON(machinesFrame, machines)))
	for ; next.kind != 0; next, err = nextFrame(r) {
		check(t, errors.Join(err, w.write(next.kind, next.packed)))
	}
	check(t, errors.Join(err, w.writeJSON(endFrame, r.totals)))
	return out.Bytes()
}

func (s story) restore(files ...[]byte) story {
	s.Helper()
	for _, file := range files {
		restore(s.T, s.Client, file)
	}
	return s
}

// attempt restores a backup of which something may be refused, and vouches for it.
func (s story) attempt(file []byte) error {
	s.Helper()
	_, err := Restore(s.Context(), s.Client, bytes.NewReader(file), quietly)
	vouch(s.T, s.Client)
	return err
}

// total spells the level of the machines that match on some day, as "lower..upper of stored", off, or else the refusal.
func (s story) total(match string, n int) string {
	s.Helper()
	a, err := s.Query(s.Context(), client.Query{Metric: "jobs", Over: "avg", Match: match, From: day(n), To: day(n + 1)})
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		return refusal.Code
	}
	if check(s, err); a.Complete && a.Stored == 0 {
		return off
	}
	return fmt.Sprintf("%v..%v of %d", math.Round(a.Series[0].Lower[0]), math.Round(a.Series[0].Upper[0]), a.Stored)
}

func (s story) expect(match string, n int, want string) {
	s.Helper()
	if got := s.total(match, n); got != want {
		s.Errorf("day %d of {%s} is %s, want %s; the archive has %q", n, match, got, want, s.names())
	}
}

// differs returns an error unless the total of some day is as wanted.
func (s story) differs(n int, want string) error {
	s.Helper()
	if got := s.total("", n); got != want {
		return fmt.Errorf("day %d is %s, want %s", n, got, want)
	}
	return nil
}

func (s story) names() (names []string) {
	s.Helper()
	listing, err := s.Machines(s.Context(), "")
	check(s, err)
	for _, m := range listing.Machines {
		names = append(names, m.Name)
	}
	return slices.Compact(names)
}

// inBothOrders restores two backups into two new archives, and passes each on.
func inBothOrders(t *testing.T, older, newer []byte, then func(story)) {
	t.Helper()
	then(newStory(t).restore(older, newer))
	then(newStory(t).restore(newer, older))
}
