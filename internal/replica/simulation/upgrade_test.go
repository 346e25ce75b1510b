package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model"
)

// The first release wrote testdata/format-1. From day 100 to day 111, each source has readings 1 to 192, in one slot
// after another. A quarter are missing, and some came late, in files of their own.
const (
	sampleReadings = 192
	// lastHorizon lies before all late data, and in no hole.
	lastHorizon = 104 * model.Day
)

// loadFormatOne puts the sample on the disks of the first shard, before any node has started.
func (w *world) loadFormatOne(t *testing.T) {
	paths, _ := filepath.Glob("testdata/format-1/*")
	for _, n := range w.holders(0) {
		err := n.fs.MkdirAll("data/shards/0")
		for i := 0; i < len(paths) && err == nil; i++ {
			var content []byte
			if content, err = os.ReadFile(paths[i]); err == nil {
				err = vfs.WriteFile(n.fs, filepath.Join("data/shards/0", filepath.Base(paths[i])), content)
			}
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	w.askFrom = lastHorizon
	for _, s := range w.sources[0] {
		for seq := int64(1); seq <= sampleReadings; seq++ {
			a := atom{model.Run, 100 * model.Day, seq, 100*model.Day + (seq-1)*period, 0}
			s.taken = append(s.taken, a)
			if a.value = float64(seq) / 10; seq/5%4 != 3 && a.time >= lastHorizon {
				s.sent[a] = []model.Fact{s.fact(a)}
				w.nodes[0].promise(s, "held", a)
			}
		}
	}
}

func runUpgrade(t *testing.T, seed uint64, story io.Writer) (*world, error) {
	w := newWorld(seed, 3+int(seed%2), 1, story)
	w.tuning.ChoreRest = pick(w, 0.0, 20, 100) // so that the conversion may last through the storm
	w.tuning.ChoresAtOnce = pick(w, 1, 2)
	w.tuning.HousekeepEvery = pick(w, 10, 100)
	w.switchedOn = (int(seed*37%500) - 200) * tick // before the first start, or in the storm
	w.loadFormatOne(t)
	horizon := int64(100 * model.Day)
	w.every(3*tick, func() {
		if w.chance(0.05) {
			horizon = min(horizon+model.Day, lastHorizon)
		}
		n := pick(w, w.nodes...)
		n.later(0, func() {
			n.engine.Expire(horizon)
			if st := n.status(0); w.stormy && st.OldBytes > 0 && st.OldBytes < st.Bytes/2 {
				w.seen["half converted in a storm"]++
			}
		})
	})
	return w, try(func() {
		w.heal()
		w.storm(400)
		horizon = lastHorizon
		w.heal()
		w.pass(200)
		w.tuning.ChoreRest = 0
		for _, n := range w.nodes {
			n.restart(false)
			w.heal()
		}
		for _, n := range w.holders(0) {
			w.await("the conversion does not end", func() error {
				if left := n.status(0).OldBytes; left > 0 {
					return fmt.Errorf("%s has %d bytes left", n.name, left)
				}
				return n.olderPart()
			})
			w.insist("the last query fails", func() *error { return n.query(0, true) })
		}
	})
}

// olderPart names any part on the disk that is not of format 3.
func (n *node) olderPart() error {
	disk := n.fs.Clone()
	for _, name := range disk.Files("data/shards") {
		content, err := vfs.ReadFile(disk, name)
		if filepath.Ext(name) == ".part" && !bytes.HasPrefix(content, []byte(dayfile.Magic)) {
			return errors.Join(fmt.Errorf("%s has the older part %s", n.name, name), err)
		}
	}
	return nil
}

// Files of format 1 are converted, at once or by way of format 2, beside late data, merges, expiry, pulls, moves and every fault.
func TestConversionUnderSeededFaults(t *testing.T) {
	t.Parallel()
	if *only != 0 {
		if _, err := runUpgrade(t, *only, t.Output()); err != nil {
			t.Fatal(err)
		}
		return
	}
	halfway := 0
	for seed := *first; seed < *first+*seeds/10; seed++ {
		w, err := runUpgrade(t, seed, nil)
		if halfway += w.seen["half converted in a storm"]; err != nil {
			t.Errorf("%v\nreplay: go test ./internal/replica/simulation -run Conversion -v -seed %d", err, seed)
		}
	}
	if halfway == 0 {
		t.Error("no storm met a conversion half-way")
	}
}
