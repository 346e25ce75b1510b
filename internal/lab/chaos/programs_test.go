package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/model"
)

// fleet is a site whose machines one program writes for. That numbers its readings itself, states no hold, and
// knows nothing of terms. It keeps all that it has sent, but for the readings that it drops.
type fleet struct {
	machines []*machine
	start    int64
	// sent is the time before which all is saved. While held is set, the program sends nothing.
	sent atomic.Int64
	held atomic.Bool
	// refusal is the last that it got.
	refusal atomic.Pointer[string]
}

// drops tells whether the reading of a machine at some time is lost.
func (fl *fleet) drops(i int, t int64) bool { return i%5 == 2 && (t-fl.start)/step%97 == int64(i%89+3) }

// startFleet declares machines f1, f2, … with over an hour of history. More than 256 fill a slice.
func (f *federation) startFleet(size int) {
	if f.fleet != nil {
		return
	}
	fl := &fleet{start: midnight.Add(-62 * time.Minute).UnixMilli()}
	var declaration client.Declaration
	for i := range size {
		m := f.newMachine(fmt.Sprint("f", i+1), "big", []uint64{100, 100, 3, 1}[i%4], jobs)
		m.life.From = fl.start
		for t := fl.start; t < fl.start+3*model.Hour; t += step {
			if fl.drops(i, t) { // the gap reaches from one reading's slot to the next one's
				m.excuse(lost, "the program drops it", model.Span{From: t - step, To: t + step})
			}
		}
		fl.machines = append(fl.machines, m)
		declaration.Machines = append(declaration.Machines, client.Machine{
			Name: m.name, Site: m.site, Start: &fl.start, Streams: map[string]client.Stream{jobs: {
				Period: client.Duration(step / 2), Hold: client.Duration(step), Min: new(client.Float(0)), Max: new(client.Float(64)),
			}},
		})
	}
	f.record(func() { f.apply(declaration) })
	for _, m := range fl.machines {
		m.known = true
	}
	fl.sent.Store(fl.start)
	fl.refusal.Store(new(""))
	f.fleet = fl
	archive := f.newClient("fleet", f.urls, -1)
	f.background.Go(func() { fl.feed(f, archive) })
}

func (fl *fleet) feed(f *federation, archive *client.Client) {
	for next := fl.start; ; {
		for ; next <= now(); next += step {
			for i, m := range fl.machines {
				if !fl.drops(i, next) {
					m.sources[0].take(next)
				}
			}
		}
		if from := fl.sent.Load(); !fl.held.Load() && from < next && fl.send(f, archive, from, next) {
			fl.sent.CompareAndSwap(from, next)
		}
		if sleep.For(f.running, 2*time.Second) != nil {
			return
		}
	}
}

func (fl *fleet) send(f *federation, archive *client.Client, from, to int64) bool {
	var w client.Write
	for i, m := range fl.machines {
		for t := from; t < to; t += step {
			if fl.drops(i, t) {
				continue
			}
			if t == from || fl.drops(i, t-step) {
				w.Runs = append(w.Runs, client.Run{
					Machine: m.name, Metric: jobs, Seq: (t-fl.start)/step + 1, Time: t, Step: client.Duration(step),
				})
			}
			run := &w.Runs[len(w.Runs)-1]
			run.Values = append(run.Values, m.sources[0].valueAt(t))
		}
	}
	ctx, cancel := context.WithTimeout(f.running, 10*time.Second)
	defer cancel()
	result, err := archive.Write(ctx, &w)
	var refusal string
	if err = errors.Join(err, result.Err()); err != nil {
		refusal = err.Error()
	}
	if *fl.refusal.Swap(&refusal) != refusal && err != nil {
		f.log.note("the fleet's readings are refused: %v", err)
	}
	return err == nil
}

// The machine h1 was retired before the run. Its history comes in files of ten minutes.
const (
	pieces      = 6
	pieceLength = 60 * step
	notImported = "it is not imported"
)

func (f *federation) importPiece(number int) {
	piece := func(n int) model.Span {
		return model.Span{From: dawn + int64(n)*pieceLength, To: dawn + int64(n+1)*pieceLength}
	}
	span, m := piece(number), f.byName["h1"]
	if m == nil {
		m = f.newMachine("h1", "old", 100, jobs)
		m.life = model.Span{From: span.From, To: piece(pieces - 1).To}
		m.excuse(unclear, "the last reading is held past the end", stepOf(m.life.To))
		for n := range pieces {
			m.excuse(lost, fmt.Sprint(notImported, n), piece(n))
		}
	}
	if m.replaced {
		return
	}
	s := m.sources[0]
	m.life.From = min(m.life.From, span.From)
	s.dropExcuses(fmt.Sprint(notImported, number))
	rows := []string{"time,value"}
	for t := span.From; t < span.To; t += step {
		if silent := (t-span.From)/step/5 == 6; silent {
			s.excuse(lost, "the file is silent", stepOf(t))
		} else {
			rows = append(rows, fmt.Sprint(time.UnixMilli(t).UTC().Format(time.RFC3339), ",", s.take(t)))
		}
	}
	s.excuse(vague, "the file ends", stepOf(span.To-1))
	file := filepath.Join(f.newFolder(), "history.csv")
	f.must(os.WriteFile(file, []byte(strings.Join(rows, "\n")+"\n"), 0o600))
	f.record(func() {
		f.operate("import", file, "--metric", jobs, "--site", m.site, "--machine", m.name, "--period=10s", "--min=0", "--max=64",
			"--through", fmt.Sprint(span.To))
		f.apply(client.Declaration{Machines: []client.Machine{{Name: m.name, End: &m.life.To}}})
	})
	m.known = true
}

// apply declares as an administrator.
func (f *federation) apply(d client.Declaration) {
	text, err := json.Marshal(d)
	f.must(err)
	file := filepath.Join(f.newFolder(), "machines.json")
	f.must(os.WriteFile(file, text, 0o600))
	f.operate("machines", "apply", file, "--backdate")
}
