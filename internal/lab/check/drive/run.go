// Package drive plays the producers and askers of a check, on sources of their own,
// and records every exchange. It judges nothing.
//
// Requests go out at a steady rate whether or not earlier ones were answered. A write or
// declaration that gets no verdict is sent again later, as a new event, until it has one.
// So by the end the fate of every fact is known.
package drive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

const (
	// requestTimeout is long, so that a frozen node gets to answer when it wakes.
	requestTimeout = 30 * time.Second
	defaultPending = 1000
	// teams is the number of values of the label "team", which groups the sites.
	teams = 12
)

// Config describes a run.
type Config struct {
	// Client holds the URL of every node, and an administrator's credentials.
	Client client.Config
	// Names are the nodes' names, in the order of the URLs.
	Names []string
	// Sites is how many sites to feed, each with one machine at a time.
	Sites int
	// Rate is how many writes, and about how many questions, go out in a second.
	Rate int
	// Turnover is how many more writes in a hundred give way to a retirement, and so to a declaration.
	Turnover int
	// Pending bounds the writers, and the askers, that are waiting at one time. Zero means 1,000.
	Pending int
	// Settle is how long the end of the run may wait for outstanding verdicts.
	Settle time.Duration
	// Relay, if set, is the remote-write URL of a relay to feed.
	Relay string
	// Agents maps the machine of each agent to the file in which its collector logs.
	Agents map[string]string
	// RestoreTo, if set, is an empty archive into which backups of the run are restored in the end.
	RestoreTo *client.Config
}

type run struct {
	Config
	id       string
	log      *record.Writer
	http     *http.Client
	failover *client.Client
	nodes    []*node
	// sites holds all, and byKind those that are fed in each way.
	sites  []*site
	byKind map[kind][]*site
	// horizon is the latest that the archive has shown, or 0 if nothing expires.
	horizon atomic.Int64
	// hot is the machine that most recently had something in flight.
	hot    atomic.Pointer[subject]
	memory questions
}

// Run works the archive until ctx ends. It then waits for every outstanding verdict,
// and reads everything back.
func Run(ctx context.Context, cfg Config, out io.Writer) error {
	failover, err := client.New(cfg.Client)
	if err != nil {
		return err
	}
	defer failover.Close()
	cluster, err := failover.Cluster(ctx)
	if err != nil {
		return err
	}
	if err := checkCluster(cluster, cfg); err != nil {
		return err
	}
	folder, err := os.MkdirTemp("", "lacuna-check-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)
	r := &run{Config: cfg, id: "check-" + strings.ToLower(rand.Text()[:6]), failover: failover, byKind: map[kind][]*site{},
		log: record.NewWriter(out, cfg.Names), http: &http.Client{Transport: transport(cfg.Client)}}
	defer r.http.CloseIdleConnections()
	for i, name := range cfg.Names {
		r.nodes = append(r.nodes, &node{name: name, url: strings.TrimSuffix(cfg.Client.URLs[i], "/")})
	}
	r.horizon.Store(cluster.Horizon)
	r.addSites(plain, cfg.Sites)
	r.addSites(produced, 1+cfg.Sites/24)
	if cluster.Horizon != 0 {
		r.addSites(aged, 1+cfg.Sites/6)
	}

	// Requests outlive ctx, by Settle at most.
	requests, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	var watchers, workers sync.WaitGroup
	for _, n := range r.nodes {
		watchers.Go(func() { r.probe(requests, n) })
	}
	watchers.Go(func() { r.followLayout(requests) })
	feeds := r.feeds()
	workers.Go(func() { r.pace(ctx, cfg.Rate, func() { r.produce(requests) }) })
	workers.Go(func() { r.pace(ctx, max(1, cfg.Rate/repeats), func() { r.ask(requests) }) })
	for _, f := range feeds {
		workers.Go(func() { f.work(ctx, requests) })
	}
	for _, s := range r.byKind[produced] {
		workers.Go(func() { r.runProducers(ctx, requests, s) })
	}
	if cluster.Horizon != 0 {
		workers.Go(func() { r.pace(ctx, max(1, cfg.Rate/5), func() { r.produceAged(requests) }) })
		workers.Go(func() { r.pace(ctx, max(1, cfg.Rate/5/repeats), func() { r.askAged(requests) }) })
	}
	workers.Go(func() { r.runMovers(ctx, requests) })
	var imported []client.Query
	workers.Go(func() { imported = r.runImports(ctx, requests, folder) })
	var backups []savedBackup
	if cfg.RestoreTo != nil {
		workers.Go(func() { backups = r.makeBackups(ctx, folder) })
	}

	<-ctx.Done()
	defer time.AfterFunc(cfg.Settle, giveUp).Stop()
	workers.Wait()
	r.readBack(requests, feeds, imported)
	if len(backups) > 0 {
		err = r.restore(requests, backups)
	}
	late := requests.Err() != nil
	giveUp()
	watchers.Wait()
	if err := errors.Join(err, r.log.Flush()); err != nil {
		return err
	}
	if late {
		return fmt.Errorf("the archive did not settle everything within %v of the end; the record shows what is open", cfg.Settle)
	}
	return nil
}

// checkCluster makes sure that every node can be watched, and that the run's backlog is kept.
func checkCluster(cluster *client.Cluster, cfg Config) error {
	if len(cfg.Names) != len(cfg.Client.URLs) {
		return errors.New("give as many names as URLs, in the same order")
	}
	if cluster.Horizon > plainFrom() {
		return errors.New("the archive keeps too few days for the check: start its nodes with a --retention of 4d or more")
	}
	for _, n := range cluster.Nodes {
		if !slices.Contains(cfg.Names, n.Name) {
			return fmt.Errorf("node %q is not among %q: give the URL and the name of every node", n.Name, cfg.Names)
		}
	}
	return nil
}

// pace starts job rate times a second until ctx ends, and waits for all of them.
func (r *run) pace(ctx context.Context, rate int, job func()) {
	var jobs sync.WaitGroup
	defer jobs.Wait()
	room := make(chan struct{}, cmp.Or(r.Pending, defaultPending))
	for sleep.For(ctx, time.Second/time.Duration(rate)) == nil {
		select {
		case room <- struct{}{}:
			jobs.Go(func() { job(); <-room })
		default:
		}
	}
}

// readBack asks for every reading that the run has sent.
func (r *run) readBack(ctx context.Context, feeds []*feed, imported []client.Query) {
	for _, f := range feeds {
		f.await(ctx)
	}
	now := r.log.Now()
	r.log.Add(&record.Event{Kind: record.Finish, Begin: now, End: now})
	all := imported
	for team := range min(teams, r.Sites) {
		for _, metric := range metrics {
			all = append(all, client.Query{Metric: metric, Match: fmt.Sprintf(`{check=%q,team="%d"}`, r.id, team),
				From: plainFrom(), To: time.Now().UnixMilli()})
		}
	}
	for _, s := range r.sites[r.Sites:] {
		for _, metric := range metrics {
			q := client.Query{Metric: metric, Match: fmt.Sprintf(`{site=%q}`, s.name), From: plainFrom(), To: time.Now().UnixMilli()}
			if s.kind == aged {
				q.From = r.horizon.Load()
			}
			all = append(all, q)
		}
	}
	for _, f := range feeds {
		all = append(all, f.question())
	}
	for _, q := range all {
		r.insist(ctx, record.Event{Kind: record.Readings, Query: &q})
	}
}
