// Package marker keeps, outside a node's disk, how far that disk reaches. A disk from a snapshot looks just like a
// current one, but the marker is in the machine's memory, which no snapshot takes back. It outlives the process, and
// ends with a reboot.
//
// Each part of the data folder has a [Cell]. Its owner notes there how far it reaches after each sync, before anything
// acts on that, and compares the two at its next start. docs/internals/replication.md has the rules.
package marker

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// Cell is the note about one part. It is safe for concurrent use.
type Cell struct{ reach, intended, current atomic.Uint64 }

// Reach returns the position that was noted last.
func (c *Cell) Reach() uint64 { return c.reach.Load() }

// Note records a position that is on the disk.
func (c *Cell) Note(position uint64) {
	c.reach.Store(position)
	c.intended.Store(position)
}

// Intend announces a write, for a part whose positions have no order. A crash may leave the disk at either end of it.
func (c *Cell) Intend(position uint64) { c.intended.Store(position) }

// IsAt tells whether a position is the one that was noted, or was about to be.
func (c *Cell) IsAt(position uint64) bool {
	return position == c.reach.Load() || position == c.intended.Load()
}

// Current tells whether the part had caught up. Reaching the marker proves nothing otherwise: the process
// that made the note may itself have started on an old disk.
func (c *Cell) Current() bool { return c.current.Load() != 0 }

// SetCurrent records whether the part has caught up.
func (c *Cell) SetCurrent(current bool) {
	if current {
		c.current.Store(1)
	} else {
		c.current.Store(0)
	}
}

// The order of the cells. A change to it needs a new fileMagic.
const (
	lifeCell = iota
	ledgerCell
	raftCell
	logCell
	unbrokenCell
	firstShardCell
)

// spareShards is the room for shards that the cluster may yet get.
const spareShards = 256

func cellsFor(shards int) int { return firstShardCell + shards + spareShards }

// Marker is the cells of one node.
type Marker struct {
	cells   []Cell
	release func() error
}

// Blank returns a marker that proves nothing, and ends with the process.
func Blank() *Marker { return &Marker{cells: make([]Cell, cellsFor(0))} }

// Ledger is the cell of the inventory's ledger.
func (m *Marker) Ledger() *Cell { return &m.cells[ledgerCell] }

// Raft is the cell of the Raft state.
func (m *Marker) Raft() *Cell { return &m.cells[raftCell] }

// Log is the cell of the replicas' log.
func (m *Marker) Log() *Cell { return &m.cells[logCell] }

// Unbroken is the cell with the time since which the ledger has lost nothing.
func (m *Marker) Unbroken() *Cell { return &m.cells[unbrokenCell] }

// Shard is the cell of one replica and its store.
func (m *Marker) Shard(shard int) *Cell {
	if i := firstShardCell + shard; i < len(m.cells) {
		return &m.cells[i]
	}
	return new(Cell)
}

// Doubt drops every proof. The positions stay, so a disk that is behind them is still known to be old.
func (m *Marker) Doubt() { doubt(m.cells) }

// Disown makes the next start unproved, whatever this process still notes.
func (m *Marker) Disown() { m.cells[lifeCell].Note(0) }

// DoubtShards is Doubt for the replicas alone.
func (m *Marker) DoubtShards() { doubt(m.cells[firstShardCell:]) }

func doubt(cells []Cell) {
	for i := range cells {
		cells[i].SetCurrent(false)
	}
}

// Close lets another process have the marker.
func (m *Marker) Close() error {
	if m.release == nil {
		return nil
	}
	return m.release()
}

// Host keeps the markers of one machine.
type Host interface {
	// take returns a marker for this process alone, and the data folder that had it last.
	take(name, folder string, cells int) (m *Marker, before string, err error)
}

// ErrShared says that another process has the marker, as when a copy of a running node is started on its machine.
// That one loses its proofs, since either may be the node from now on.
var ErrShared = errors.New("another process on this machine runs the same node")

// lifeName is the file that ties a data folder to the marker. Copies of a folder can go different ways, and positions
// say nothing then. So each start draws a number, and puts it in both.
const lifeName = "life"

// Open returns the marker of a node, as its data folder may use it. Only the folder that had it last keeps its proofs.
// Any other at that folder's path is still compared with its positions.
func Open(host Host, cluster, node string, shards int, disk vfs.FS, folder string) (*Marker, error) {
	path, err := filepath.Abs(folder)
	if err != nil {
		return nil, err
	}
	text, _ := vfs.ReadFile(disk, filepath.Join(folder, lifeName)) // a folder without one is unproved
	m, before, err := host.take(cluster+"-"+node, path, cellsFor(shards))
	if err != nil {
		return nil, errors.Join(err, disk.RemoveAll(filepath.Join(folder, lifeName))) // the folder is about to leave its marker behind
	}
	if before != path {
		m.Unbroken().Note(0) // it may be a copy that goes its own way
	}
	life := &m.cells[lifeCell]
	if last, _ := strconv.ParseUint(string(text), 16, 64); last == 0 || !life.IsAt(last) {
		m.Doubt()
		if before != path {
			for i := range m.cells {
				m.cells[i].Note(0)
			}
		}
	}
	next := rand.Uint64() | 1<<63
	life.Intend(next)
	_ = vfs.WriteFile(disk, filepath.Join(folder, lifeName), strconv.AppendUint(nil, next, 16)) // or else the next start is unproved
	life.Note(next)
	return m, nil
}
