// Package drive plays the producers and askers of a check, on sources of their own,
// and records every exchange. It judges nothing.
//
// Requests go out at a steady rate whether or not earlier ones were answered. A write or
// declaration that gets no verdict is sent again later, as a new event, until it has one.
// So by the end the fate of every fact is known.
package drive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/check/record"
	"github.com/lacuna-archive/lacuna/internal/sleep"
)

const (
	// requestTimeout is long, so that a frozen node gets to answer when it wakes.
	requestTimeout = 30 * time.Second
	// maxPending bounds the writers, and the askers, that are waiting at one time.
	maxPending = 1000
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
	// Settle is how long the end of the run may wait for outstanding verdicts.
	Settle time.Duration
	// Relay, if set, is the remote-write URL of a relay to feed.
	Relay string
	// Agents maps the machine of each agent to the file in which its collector logs.
	Agents map[string]string
}

type run struct {
	Config
	id       string
	log      *record.Writer
	http     *http.Client
	failover *client.Client
	nodes    []*node
	sites    []*site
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
	if err := checkNames(ctx, failover, cfg); err != nil {
		return err
	}
	r := &run{Config: cfg, id: "check-" + strings.ToLower(rand.Text()[:6]), failover: failover,
		log: record.NewWriter(out, cfg.Names), http: &http.Client{Transport: client.NewTransport(cfg.Client.TLS)}}
	defer r.http.CloseIdleConnections()
	for i, name := range cfg.Names {
		r.nodes = append(r.nodes, &node{name: name, url: strings.TrimSuffix(cfg.Client.URLs[i], "/")})
	}
	for i := range cfg.Sites {
		r.sites = append(r.sites, &site{index: i, name: fmt.Sprintf("%s-%03d", r.id, i)})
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
	workers.Go(func() { pace(ctx, cfg.Rate, func() { r.produce(requests) }) })
	workers.Go(func() { pace(ctx, max(1, cfg.Rate/repeats), func() { r.ask(requests) }) })
	for _, f := range feeds {
		workers.Go(func() { f.work(ctx, requests) })
	}

	<-ctx.Done()
	defer time.AfterFunc(cfg.Settle, giveUp).Stop()
	workers.Wait()
	r.readBack(requests, feeds)
	late := requests.Err() != nil
	giveUp()
	watchers.Wait()
	if err := r.log.Flush(); err != nil {
		return err
	}
	if late {
		return fmt.Errorf("the archive did not settle everything within %v of the end; the record shows what is open", cfg.Settle)
	}
	return nil
}

// checkNames makes sure that every node of the cluster can be watched.
func checkNames(ctx context.Context, c *client.Client, cfg Config) error {
	if len(cfg.Names) != len(cfg.Client.URLs) {
		return errors.New("give as many names as URLs, in the same order")
	}
	cluster, err := c.Cluster(ctx)
	if err != nil {
		return err
	}
	for _, n := range cluster.Nodes {
		if !slices.Contains(cfg.Names, n.Name) {
			return fmt.Errorf("node %q is not among %q: give the URL and the name of every node", n.Name, cfg.Names)
		}
	}
	return nil
}

// pace starts job rate times a second until ctx ends, and waits for all of them.
func pace(ctx context.Context, rate int, job func()) {
	var jobs sync.WaitGroup
	defer jobs.Wait()
	room := make(chan struct{}, maxPending)
	for sleep.For(ctx, time.Second/time.Duration(rate)) == nil {
		select {
		case room <- struct{}{}:
			jobs.Go(func() { job(); <-room })
		default:
		}
	}
}

// readBack asks for every reading that the run has sent.
func (r *run) readBack(ctx context.Context, feeds []*feed) {
	for _, f := range feeds {
		f.await(ctx)
	}
	now := r.log.Now()
	r.log.Add(&record.Event{Kind: record.Finish, Begin: now, End: now})
	var all []client.Query
	for team := range min(teams, r.Sites) {
		for _, metric := range metrics {
			all = append(all, client.Query{Metric: metric, Match: fmt.Sprintf(`{check=%q,team="%d"}`, r.id, team),
				From: backlogOrigin() - int64(2*client.Day), To: time.Now().UnixMilli()})
		}
	}
	for _, f := range feeds {
		all = append(all, f.question())
	}
	for _, q := range all {
		r.insist(ctx, record.Event{Kind: record.Readings, Query: &q})
	}
}
