package movein

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/relay"
	"github.com/lacuna-archive/lacuna/model"
)

// expectStreams begins each stream where its target may first have had it, unless whole scrapes lack it. A target is expected to
// give what others of its job give, or all if nothing tells. Without that, a total that lacks the machine would be complete.
// It also finds the targets that bear on a sum.
func (j *job) expectStreams(ctx context.Context) error {
	wasUp := map[string]bool{}
	for _, e := range j.exporters {
		wasUp[e.job] = wasUp[e.job] || slices.ContainsFunc(e.lives, func(l *life) bool { return l.firstUp != 0 })
	}
	for i := range j.Relay.Rules {
		rule, gives := &j.Relay.Rules[i], map[string]bool{}
		for _, s := range j.streams {
			for a := range s.from {
				if s.rule == rule {
					gives[a.job] = true
				}
			}
		}
		feeding := j.feeding(rule)
		for _, lives := range feeding {
			l := lives[0]
			if l.of.hasUp() && cmp.Or(l.firstUp, model.Forever) > l.first && (gives[l.of.job] || gives[""] || !wasUp[l.of.job]) {
				s := j.stream(streamKey{l.Machine, rule})
				s.span = hull(s.span, model.Span{From: l.first, To: cmp.Or(l.firstUp, l.last) + 1})
			}
			if l.of.hasUp() && (gives[l.of.job] || len(gives) == 0) {
				if err := j.expectLost(ctx, streamKey{l.Machine, rule}, lives); err != nil {
					return err
				}
			}
		}
		for _, lives := range feeding {
			if s := j.streams[streamKey{lives[0].Machine, rule}]; s != nil && rule.Sum {
				s.from[lives[0].of.address] = true
			}
		}
	}
	return nil
}

// feeding returns the lives that may feed a rule, for each exporter and machine.
func (j *job) feeding(rule *relay.Rule) (all [][]*life) {
	for _, e := range j.exporters {
		byMachine := map[string][]*life{}
		for _, l := range e.lives {
			if mayFeed(l.Target, rule) {
				byMachine[l.Machine] = append(byMachine[l.Machine], l)
			}
		}
		for _, lives := range byMachine {
			all = append(all, lives)
		}
	}
	return all
}

// expectLost looks at the scrapes of some lives of an exporter before a stream begins. It may have begun after the last that
// is whole, and any earlier one that lacks samples may have had it.
func (j *job) expectLost(ctx context.Context, key streamKey, lives []*life) error {
	known, last := cmp.Or(j.streams[key], &stream{}).span, lives[len(lives)-1]
	before := model.Span{From: max(lives[0].first, j.From-cadence.Hold(j.interval)), To: min(last.last+1, j.To)}
	if !known.Empty() {
		before.To = min(before.To, known.From)
	}
	var lost model.Span
	var lastWhole, firstLost int64
	err := j.judgeAll(ctx, lives, before, func(e event) {
		switch {
		case e.isWhole():
			if firstLost != 0 && cadence.Silent(e.time-lastWhole, j.interval) {
				lost = hull(lost, model.Span{From: firstLost, To: e.time})
			}
			lastWhole, firstLost = e.time, 0
		case e.verdict != failed:
			firstLost = cmp.Or(firstLost, e.time)
		}
	})
	unknown := model.Span{From: max(before.From, lastWhole+j.interval), To: before.To}
	adjoins := firstLost != 0 || !known.Empty() && known.From == before.To
	if adjoins && !unknown.Empty() && cadence.Silent(before.To-lastWhole, j.interval) {
		s := j.stream(key)
		s.span = hull(s.span, unknown)
	}
	if !lost.Empty() {
		s := j.stream(key)
		s.lost = hull(s.lost, lost)
	}
	return err
}

// judgeAll calls visit with each scrape of some lives of an exporter in a span, by time.
func (j *job) judgeAll(ctx context.Context, lives []*life, span model.Span, visit func(event)) error {
	return j.viewAll(ctx, lives[0].of, span, func(views []*view) bool {
		var events []event
		for _, v := range views {
			if slices.ContainsFunc(lives, func(l *life) bool { return l.Identity == v.Identity }) {
				events = append(events, v.events...)
			}
		}
		sortEvents(events)
		for _, e := range events {
			visit(e)
		}
		return true
	})
}

// viewAll calls visit with an exporter's views of each window of a span, for as long as that returns true.
func (j *job) viewAll(ctx context.Context, e *exporter, span model.Span, visit func([]*view) bool) error {
	for from, width := span.From, 16*j.interval; from < span.To; {
		b, room, window := batch{}, excess*usualWindow, model.Span{From: from, To: min(from+width, span.To)}
		if err := b.read(ctx, j.old, j.at(e.address), window, &room); errors.Is(err, errTooMany) && width > j.interval {
			width = max(width/excess, j.interval)
			continue
		} else if err != nil || !visit(j.views(e, b, window)) {
			return err
		}
		if from = window.To; room > (excess-1)*usualWindow {
			width = min(2*width, widest*j.interval)
		}
	}
	return nil
}
