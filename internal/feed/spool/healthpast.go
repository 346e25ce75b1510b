package spool

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/feed/health"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model"
)

// A new spool does not know which of a machine's failing collectors have ever worked, so it asks the archive. The machine's
// scrapes wait for the first try. Those that have passed for whole are retracted before they are sent.

// workedWithin is how far back the archive is asked.
const workedWithin = 400 * model.Day

// askAboutCollectors answers the questions of the machines' records, until ctx ends.
func (s *Spool) askAboutCollectors(ctx context.Context, archive *client.Client) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.newQuestion:
		}
		for pause := time.Second; !s.askOnce(ctx, archive) && sleep.For(ctx, pause) == nil; {
			pause = min(2*pause, retryAfter)
		}
	}
}

// askOnce tells whether every machine has had its answers.
func (s *Spool) askOnce(ctx context.Context, archive *client.Client) bool {
	if _, err := s.askTime(ctx, archive); err != nil { // the senders report a link that is down
		return false
	}
	s.mu.Lock()
	machines, sources := slices.Sorted(maps.Keys(s.unasked)), map[string][]*Source{}
	for name, source := range s.byName {
		if _, has := s.unasked[name.machine]; has {
			sources[name.machine] = append(sources[name.machine], source)
		}
	}
	s.mu.Unlock()
	var group errgroup.Group
	group.SetLimit(4)
	for _, machine := range machines {
		group.Go(func() error { return s.askAboutMachine(ctx, archive, machine, sources[machine]) })
	}
	err := group.Wait()
	if err != nil && ctx.Err() == nil {
		s.linkTrouble(err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, machine := range machines {
		if s.unasked[machine] {
			s.unasked[machine] = false
		}
	}
	s.releaseLists()
	return len(s.unasked) == 0
}

func (s *Spool) askAboutMachine(ctx context.Context, archive *client.Client, machine string, sources []*Source) error {
	s.mu.Lock()
	record, err := s.recordOf(machine)
	listed, horizon := machine, s.horizon
	for _, source := range sources {
		listed = source.Machine
	}
	s.mu.Unlock()
	metrics := map[string][]string{}
	for _, key := range record.Questions() {
		q := record.Collectors[key].Question
		if _, known := metrics[q.Matchers]; !known && err == nil {
			metrics[q.Matchers], err = storedMetrics(ctx, archive, fmt.Sprintf("{%smachine=%q}", q.Matchers, listed), max(horizon, q.From-workedWithin), q.From)
		}
	}
	if _, refused := lastingRefusal(err); err != nil && !refused {
		return err
	}
	return s.Remark(func(tx *Tx) {
		tx.withRecord(machine, func(now *health.Record) {
			for _, key := range record.Questions() {
				tx.answer(now, key, metrics[record.Collectors[key].Question.Matchers], sources)
			}
			if len(now.Questions()) == 0 {
				delete(s.unasked, machine)
			}
		})
	})
}

// answer ends the question about a collector, given the stored metrics that pass its matchers, and its machine's sources.
func (tx *Tx) answer(record *health.Record, key string, metrics []string, sources []*Source) {
	q := record.Collectors[key].Question
	if q == nil {
		return
	}
	proofs, until := record.Answer(key, slices.DeleteFunc(slices.Clone(metrics), selection.IsReport))
	for _, source := range sources {
		if t := source.target; t != nil && t.Labels["job"] == q.Job && slices.ContainsFunc(proofs, t.Allows()) {
			tx.touch(source)
			tx.spool.retract(source, model.Span{From: q.From, To: max(cmp.Or(until, source.scrapedAt+1), q.From+1)})
		}
	}
}

// storedMetrics returns the metrics of the series that a selector finds from one time to another.
func storedMetrics(ctx context.Context, archive *client.Client, selector string, from, to int64) ([]string, error) {
	var reply struct {
		Data []string `json:"data"`
	}
	seconds := func(t int64) []string { return []string{strconv.FormatInt(max(t, from, 0)/1000, 10)} }
	params := url.Values{"match[]": {selector}, "start": seconds(from), "end": seconds(to)}
	err := archive.Call(ctx, http.MethodGet, "/api/v1/label/__name__/values", params, nil, &reply)
	return reply.Data, err
}
