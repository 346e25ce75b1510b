package keeper

import (
	"encoding/json"
	"maps"
	"path/filepath"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/peer"
)

// A reboot ends the marker, and an old folder then looks current. So each node keeps a file with how far its own folder
// has got, and how far it has heard that its peers' folders have. The file also holds its own time of birth, which no copy
// of it can keep. suspect.go draws the conclusions.

const (
	progressFormat = 1
	// The file is saved if it has changed, at most once in two checks. A slow disk spends at most one part in progressRest on it.
	checkProgressEvery = 250 * time.Millisecond
	progressRest       = 50
)

// milestone is how far a data folder has got.
type milestone struct {
	// Line is drawn whenever a node has caught up after a start. Only milestones of one line can be compared.
	Line     string `json:"line"`
	Log      uint64 `json:"log"`
	Revision uint64 `json:"revision"`
}

func (m milestone) isBeyond(other milestone) bool {
	return m.Line != "" && m.Line == other.Line && (m.Log > other.Log || m.Revision > other.Revision)
}

// progressFile is the content of the file, sealed like the identity.
type progressFile struct {
	Format int       `json:"format"`
	Own    milestone `json:"own"`
	// Heard has the last milestone of each node that shares a shard with this one. The map is replaced, never changed.
	Heard map[string]milestone `json:"heard,omitempty"`
	// Suspect says why the folder may be old, until the node has caught up.
	Suspect string `json:"suspect,omitempty"`
	// Born is the file's own [vfs.Born].
	Born int64 `json:"born,omitempty"`
	// Stopped says where the node was when it stopped in good order. It is absent while the node runs, and after a crash.
	Stopped *whereabouts `json:"stopped,omitempty"`
}

type whereabouts struct {
	Dir  string `json:"dir"`
	Addr string `json:"addr"`
}

// progress is the state of that file.
type progress struct {
	mu   sync.Mutex
	file progressFile
	// caughtUp says that file.Own is of a line that this process has drawn, and putBack that the process must start again.
	caughtUp, putBack bool

	// unsettled lasts from the first suspicion until its end is on the disk. The node is not ready meanwhile.
	unsettled atomic.Bool
	refused   sync.Map // node → why this node refused it at their last greeting, as another suspect

	writing sleep.Mutex
	saved   progressFile
}

func (p *progress) current() progressFile {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.file
}

func (k *Keeper) progressPath() string { return filepath.Join(k.cfg.Dir, "progress") }

func (k *Keeper) whereabouts() whereabouts {
	dir, _ := filepath.Abs(k.cfg.Dir) // two failures make the same place, which is the careful answer
	return whereabouts{dir, k.cfg.Addr}
}

// loadProgress follows takeMarker. A file that is absent or cannot be read shows nothing, as in a folder of an earlier version.
func (k *Keeper) loadProgress() {
	var file progressFile
	if readSealed(k.cfg.FS, k.progressPath(), &file) != nil || file.Format != progressFormat {
		file = progressFile{Format: progressFormat}
	}
	k.judgeFolder(&file)
	file.Born, file.Stopped = 0, nil
	k.progress.file = file
}

// keepProgress runs apart from the node's tasks, so that a disk that hangs holds up neither them nor a stop.
func (k *Keeper) keepProgress() {
	for rest := checkProgressEvery; sleep.Poll(k.ctx, rest) == nil; {
		began := time.Now()
		k.advanceProgress()
		rest = checkProgressEvery
		if saved, changed := k.saveProgress(nil); changed {
			k.tellProgress(saved.Own)
			if saved.Suspect == "" {
				rest = min(max(2*checkProgressEvery, progressRest*time.Since(began)), longestRecord)
			}
		}
	}
}

func (k *Keeper) advanceProgress() {
	serves := k.caughtUp.Load() && (k.cfg.Serving == nil || k.cfg.Serving())
	p := &k.progress
	p.mu.Lock()
	defer p.mu.Unlock()
	if serves && !p.caughtUp && !p.putBack {
		p.caughtUp, p.file.Own.Line, p.file.Suspect = true, randomID(), ""
	}
	if p.caughtUp {
		p.file.Own.Log, p.file.Own.Revision = k.Marker().Log().Reach(), k.Durable()
	}
}

// saveProgress writes the file if it has changed. A failure only costs evidence, and the next call tries again.
func (k *Keeper) saveProgress(stopped *whereabouts) (_ progressFile, changed bool) {
	p := &k.progress
	p.writing.Lock()
	defer p.writing.Unlock()
	file := p.current()
	file.Stopped = stopped
	if stopped == nil && k.ctx.Err() != nil || reflect.DeepEqual(file, p.saved) {
		return file, false
	}
	if err := vfs.WriteFileOf(k.cfg.FS, k.progressPath(), func(temp string) ([]byte, error) {
		born := file
		born.Born = vfs.Born(temp)
		return sealed(born)
	}); err != nil {
		return file, false
	}
	p.saved = file
	if file.Suspect == "" && file.Own.Line != "" && p.current().Suspect == "" {
		p.unsettled.Store(false)
	}
	return file, true
}

// tellProgress must follow the saving of the milestone, or a crash would make the folder look old.
func (k *Keeper) tellProgress(own milestone) {
	payload, _ := json.Marshal(own) // it cannot fail
	for _, node := range k.Current().Names() {
		if k.sharesAShard(node) {
			k.peers.Send(node, peer.Live, methodProgress, payload)
		}
	}
}

func (k *Keeper) hearProgress(from string, payload []byte) {
	var theirs milestone
	if json.Unmarshal(payload, &theirs) != nil {
		return
	}
	s, p := k.Current(), &k.progress
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := p.file.Heard[from]; last == theirs || last.isBeyond(theirs) {
		return
	}
	heard := map[string]milestone{}
	maps.Copy(heard, p.file.Heard)
	maps.DeleteFunc(heard, func(node string, _ milestone) bool { _, member := s.Node(node); return !member })
	heard[from] = theirs
	p.file.Heard = heard
}

func (k *Keeper) sharesAShard(node string) bool {
	for _, shard := range k.Current().Shards {
		if node != k.cfg.Name && shard.Keeps(node) && shard.Keeps(k.cfg.Name) {
			return true
		}
	}
	return false
}
