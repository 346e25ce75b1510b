package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
)

// DemoSite is the site to watch in a Demo: from the moment that it is ready,
// its link is down for 90 seconds and up for 90, in turn.
const DemoSite = "site009"

const (
	demoMachines = 1200
	demoTurn     = 90_000
	demoPace     = 2 // slow enough to see a tail turn into a gap before that closes
)

// Demo declares a small federation in the archive at urls and loads its last
// week, drawing progress on out. It then calls ready, and feeds the archive
// until ctx ends. Running it again on the same archive carries on.
func Demo(ctx context.Context, urls []string, out io.Writer, ready func()) error {
	c, err := client.New(client.Config{URLs: urls})
	if err != nil {
		return err
	}
	defer c.Close()
	now := time.Now()
	start := now.UnixMilli()/Day*Day - Week
	f, err := Establish(ctx, c, Config{Seed: 1, Machines: demoMachines, Sites: 12, Streams: AllStreams(start)})
	if err != nil {
		return err
	}
	f.spare(DemoSite)
	if err := f.Declare(ctx, c, f.AllSites); err != nil {
		return err
	}
	history := History{From: start, To: now.UnixMilli(), Unruly: true, Writers: 8, Progress: out}
	if _, err := f.Load(ctx, history, ClientSink(c)); err != nil {
		return fmt.Errorf("loading the demonstration's history: %w", err)
	}
	ready()
	began := time.Now().UnixMilli()
	err = f.Run(ctx, Feed{From: now, Pace: demoPace, Send: Persistently(c), LinkDown: func(site *Site, t int64) bool {
		return site.LinkDown(t) || site.Name == DemoSite && t >= began && (t-began)/demoTurn%2 == 0
	}})
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// spare keeps a site from outages, in which its chart would have no readings.
func (f *Federation) spare(name string) {
	for _, site := range f.AllSites {
		site.spared = site.Name == name
	}
}

// Persistently returns a Feed.Send that, like a real producer, keeps trying
// for as long as the archive is away.
func Persistently(c *client.Client) func(context.Context, Delivery) error {
	sink := ClientSink(c)
	return func(ctx context.Context, d Delivery) error {
		for {
			err := sink(ctx, d.Write)
			if refusal, ok := errors.AsType[*client.Error](err); err == nil || ok && !refusal.Temporary() {
				return err
			}
			if err := sleep.For(ctx, time.Second); err != nil {
				return err
			}
		}
	}
}
