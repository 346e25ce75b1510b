// Package peers runs Lacuna and other time-series stores one after another on
// the same readings and CPUs, and checks that they agree where Lacuna says that
// its answer is complete.
package peers

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/bench"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// Peer is a store to be measured.
type Peer struct {
	Name string
	// copies is how many replicas its folder holds, or 0 if it runs elsewhere.
	copies int
	// window is the most time that its sources may be apart while history loads.
	window int64
	// open starts the store, on what the folder holds from an earlier start.
	open func(context.Context, setting) (store, error)
}

// with starts the store, uses it, and stops it.
func (p Peer) with(ctx context.Context, s setting, use func(store) error) error {
	st, err := p.open(ctx, s)
	if err != nil {
		return err
	}
	return errors.Join(use(st), st.close())
}

// setting is where and on what a store runs.
type setting struct {
	f        *sim.Federation // nil if the store takes the series of package exporters
	wide     *sim.Wide       // its exporters, if they take the place of its streams
	metric   string
	dir      string
	cpus     bench.CPUs
	port     int          // the first of a cluster's ports, or 0 for any
	address  *net.TCPAddr // a single server's
	live     bool         // it is started for the live readings
	unmerged bool         // a peer is not made to merge its files
}

// store is a running Peer.
type store interface {
	write(context.Context, *client.Write) error
	// settle does what a careful operator would between loading and asking.
	settle(context.Context) error
	// ask returns errNoSuchThing if the store cannot answer that kind of question.
	ask(context.Context, question) (reply, error)
	// processes returns the ids of its processes, if it runs here.
	processes() []int
	close() error
}

var errNoSuchThing = errors.New("no such thing")

// cell names one figure of an answer. For most rows it is a group and the
// start of a bucket; for held, a machine and 0; for gaps, a machine and the time of
// the reading after the gap; for rawDay, a machine and a reading's time.
type cell struct {
	name string
	at   int64
}

type cells map[cell]float64

// reply is an answer whose last byte came at end, and which has yet to be read.
type reply struct {
	end   time.Time
	cells func() (cells, error)
}
