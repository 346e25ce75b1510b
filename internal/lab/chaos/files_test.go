package chaos

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
)

// checkpoint has some nodes write their heads to day files, and then asks them.
func (f *federation) checkpoint(hosts []*host) {
	for _, h := range hosts {
		if h.life != nil {
			h.life.node.CheckpointSoon()
		}
	}
	time.Sleep(200 * time.Millisecond)
	f.glanceThrough(hosts)
}

// merge leaves some nodes one file for each day.
func (f *federation) merge(hosts []*host) {
	for _, h := range hosts {
		if h.life == nil {
			continue
		}
		if err := h.life.node.MergeDays(); err != nil && !f.faulty && !h.damaged.Load() {
			f.fail(breaks("a sound node merges its files", "%s: %v", h.name, err))
		}
	}
	f.glanceThrough(hosts)
}

func (f *federation) glanceThrough(hosts []*host) {
	for i, node := range f.nodes {
		if slices.Contains(hosts, f.hosts[i]) {
			f.glanceAtHistories(node, true)
		}
	}
	f.look()
}

// checkpointEvery restarts some nodes, which then flush by themselves, in the middle of writes and questions.
func (f *federation) checkpointEvery(hosts []*host, every time.Duration) {
	for _, h := range hosts {
		h.cfg.TidyEvery = every
		f.restartNode(h)
	}
}

func (f *federation) restartNode(h *host) {
	f.faulty = true
	h.stop()
	h.start()
	f.wait(3 * time.Second)
}

// trip cuts a node's power within some operations of its next making a day file, be that in a flush, a merge, a pull,
// a conversion or an expiry.
func (w *world) trip(hosts []*host) {
	h := hosts[0]
	h.tripIn.Store(1 + w.random.Int64N(12))
	w.undo = append(w.undo, func() {
		h.tripIn.Store(0)
		if h.life == nil {
			return
		}
		h.life.crashIn.Store(0)
		if h.life.crashed.Load() {
			h.kill()
		}
	})
}

// damage flips a bit in a day file. That may be found at any later time, so no other node loses data from then on.
func (w *world) damage(hosts []*host) {
	h := cmp.Or(w.loser, hosts[0])
	files := h.dayFiles()
	if len(files) == 0 {
		return
	}
	w.loser = h
	h.damaged.Store(true)
	file := oneOf(w, files...).path
	err := h.disk.Damage(file, func(data []byte) []byte {
		data[w.random.IntN(len(data))] ^= 1 << w.random.IntN(8)
		return data
	})
	w.log.note("damage %s of %s, unless it is gone: %v", file, h.name, err)
}

// damageTotals flips bits in some of a stopped node's files of running totals. That is no loss, so it may happen at any start.
// It leaves the world's own draws alone.
func (h *host) damageTotals() {
	random := rand.New(rand.NewPCG(uint64(time.Now().UnixMilli()), 7))
	for _, path := range h.disk.Files("/") {
		if !strings.HasPrefix(filepath.Base(path), "totals-") || random.IntN(4) > 0 {
			continue
		}
		h.world.must(h.disk.Damage(path, func(data []byte) []byte {
			from := random.IntN(len(data)/2 + 1)
			for at := from; at < min(from+len(data)/4, len(data)); at += 8 {
				data[at] ^= 1
			}
			return data
		}))
	}
}

// upgrade gives some nodes this program's features. Those go on by themselves once all members have them.
func (f *federation) upgrade(hosts []*host) {
	for _, h := range hosts {
		if h.features != 0 {
			h.features = 0
			f.restartNode(h)
		}
	}
}

// finishUpgrade waits until the features are on.
func (f *federation) finishUpgrade() {
	f.upgrade(f.members())
	f.healNodes()
	f.eventually(healWithin, func(context.Context) error {
		for _, h := range f.members() {
			if h.life.node.Features() < placement.NewestFeatures {
				return fmt.Errorf("%s has not switched feature set %d on", h.name, placement.NewestFeatures)
			}
		}
		return nil
	})
	f.upgrading = false
	f.corrected()
}

// horizon is the latest that the archive may have. No run lasts to a second midnight.
func (f *federation) horizon() int64 { return midnight.Add(-f.retention - day).UnixMilli() }

// expire shortens the retention. Before midnight, one more day then expires by itself.
func (f *federation) expire(kept time.Duration) {
	if kept < cmp.Or(f.keptByAll, retention) {
		f.retention, f.keptByAll = min(f.retention, kept), kept
		f.record(func() { f.operate("retention", "set", fmt.Sprint(int(f.retention/day), "d"), "--yes") })
	}
}

// expireOne shortens the retention of the histories' "metric" or "target".
func (f *federation) expireOne(kind string, kept time.Duration) {
	for _, h := range f.histories {
		if slices.ContainsFunc(h.lanes, func(l *lane) bool { return l.life.To > h.span.To && (l.scrapes != nil) == (kind == "target") }) {
			f.retention = min(f.retention, kept)
			f.record(func() { f.operate("retention", "set", fmt.Sprint(int(kept/day), "d"), "--"+kind, load, "--yes") })
			return
		}
	}
}

// forgetExpired follows the loss of a cluster. A backup has nothing of expired days, not even where their holes began.
func (f *federation) forgetExpired() {
	f.lostExpired = f.retention < retention
	for _, h := range f.histories {
		if h.span.From < f.horizon() {
			clear(h.answers)
			for _, l := range h.lanes {
				for i := range l.index(f.horizon()) {
					l.readings[i].unsure = true
				}
			}
		}
	}
}

// dayFile is one on a node's disk.
type dayFile struct {
	path   string
	day    int64
	format byte
}

// dayFiles leaves out those that are being written.
func (h *host) dayFiles() (files []dayFile) {
	disk := h.disk.Clone()
	for _, name := range disk.Files("/data") {
		if path.Ext(name) != ".part" {
			continue
		}
		file, err := disk.Open(name)
		h.world.must(err)
		var magic [8]byte
		if _, err := file.ReadAt(magic[:], 0); err == nil {
			dayAfter, _, _ := strings.Cut(path.Base(name), "-")
			files = append(files, dayFile{name, int64(number(dayAfter)) - 1, magic[7]})
		}
	}
	return files
}

// tidyWithin is how long healed nodes may take to convert and to delete their files.
const tidyWithin = 5 * time.Minute

// awaitTidyFiles demands that nodes convert and delete their day files by themselves.
func (f *federation) awaitTidyFiles() {
	f.healNodes()
	f.eventually(tidyWithin, func(ctx context.Context) error {
		cluster, err := f.admin.Cluster(ctx)
		if err != nil {
			return err
		}
		formats := map[byte]int{}
		for _, h := range f.members() {
			for _, file := range h.dayFiles() {
				formats[file.format]++
				// The floor stays, and so may a reading whose slot reaches past the horizon.
				if file.day >= 0 && (file.day+1)*model.Day < cluster.Horizon {
					return breaks(tidyFiles, "%s keeps %s, which has expired", h.name, file.path)
				}
			}
		}
		if len(formats) > 1 {
			return breaks(tidyFiles, "they have the formats %v", slices.Sorted(maps.Keys(formats)))
		}
		f.log.note("day files, by format: %v", formats)
		return nil
	})
}

const tidyFiles = "day files are converted and deleted"
