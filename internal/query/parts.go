package query

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/points"
	"github.com/lacuna-archive/lacuna/internal/query/scan"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// This file asks the replicas for several parts of an expression in one request, which has one plan's revision and one barrier.

const methodParts = "query.parts"

// Part is a part of an expression that the replicas answer. Only a cluster with placement.DatedFeatures may be asked for
// several, or for one with a program.
type Part struct {
	// Selectors has the question that the part is or, if it has a program, those that the program asks. One that ends
	// before 1970 selects nothing.
	Selectors []*points.Question
	// Program is for [Config.Programs].
	Program []byte
	// Apart, unless it is empty, has labels by which the program brings series together. No two machines may agree in them.
	Apart []string
}

// PartAnswer is what the replicas give for a part.
type PartAnswer struct {
	// Replies are for [points.Question.Rows].
	Replies [][]byte
	// NoMatch has the refusal of each selector that matches no source, and nil for the others.
	NoMatch []error

	selectors []*chosen
}

// CodeNotInParts marks an error after which the asked node is to evaluate the operators by itself, a selector at a time.
const CodeNotInParts = "not_in_parts"

// NotInParts returns such an error.
func NotInParts(reason string) error {
	return wire.Errorf(http.StatusUnprocessableEntity, CodeNotInParts, "the replicas cannot evaluate the expression: %s", reason)
}

// ErrNotApart refuses a part whose machines agree in its labels [Part.Apart], or leave one of those open.
var ErrNotApart = errors.New("the labels do not tell the machines apart")

// chosen is a selector of a request. It has no plan if it matches nothing.
type chosen struct {
	*points.Question
	planner *planner
	plan    *plan
	noMatch *error
}

// Parts answers some parts together. The answers are valid until release is called, which is needed only without an error.
func (e *Service) Parts(ctx context.Context, asker string, parts []Part) (_ []PartAnswer, release func(), err error) {
	held, answers := e.Account.Open(ctx, asker), make([]PartAnswer, len(parts))
	var got outcome
	putBack := func() {
		putAll(got.lent)
		held.Release()
		got = outcome{}
	}
	var all []*chosen
	defer func() {
		for _, c := range all {
			c.planner.close()
		}
		if err != nil {
			putBack()
		}
	}()
	for i, part := range parts {
		answers[i].NoMatch = make([]error, len(part.Selectors))
		for k, q := range part.Selectors {
			c := &chosen{Question: q, noMatch: &answers[i].NoMatch[k]}
			answers[i].selectors = append(answers[i].selectors, c)
			if q.To <= 0 {
				continue
			}
			c.planner, err = e.pointsPlanner(ctx, asker, q)
			if err != nil {
				return nil, nil, err
			}
			all = append(all, c)
		}
	}
	for round := 0; ; round++ {
		planned, err := planTogether(all, round > 0)
		if err != nil || len(planned) == 0 {
			return answers, putBack, err
		}
		got, err = e.gatherParts(ctx, asker, parts, answers, planned, held)
		stale, isStale := errors.AsType[*staleError](err)
		if !isStale {
			for _, c := range planned {
				c.planner.noteAnswered(c.plan)
			}
			return answers, putBack, cmp.Or(err, splitReplies(answers, got.replies, isOneQuestion(parts)))
		}
		putBack()
		err = e.catchUp(ctx, stale)
		if err != nil {
			return nil, nil, err
		}
	}
}

func isOneQuestion(parts []Part) bool {
	return len(parts) == 1 && parts[0].Program == nil && parts[0].Selectors[0].Block == 0
}

// planTogether plans some selectors on one revision of the inventory, and returns those that match.
func planTogether(all []*chosen, final bool) (planned []*chosen, _ error) {
	const mostTries = 4
	for range mostTries {
		planned = planned[:0]
		for _, c := range all {
			p, err := c.planner.plan()
			c.plan, *c.noMatch = p, nil
			switch {
			case wire.HasCode(err, wire.CodeNoMatch):
				*c.noMatch = err
			case err != nil:
				return nil, err
			default:
				planned = append(planned, c)
			}
		}
		if slices.ContainsFunc(planned, func(c *chosen) bool { return c.plan.snapshot.Revision != planned[0].plan.snapshot.Revision }) {
			continue
		}
		for _, c := range planned {
			c.planner.notePlan(c.plan, final)
		}
		return planned, nil
	}
	return nil, NotInParts("the inventory changes too often")
}

func (e *Service) gatherParts(
	ctx context.Context, asker string, parts []Part, answers []PartAnswer, planned []*chosen, held *memory.Reservation,
) (outcome, error) {
	call := e.newCall(planned[0].plan, asker, methodParts)
	for _, c := range planned {
		err := call.addPoints(c.Question, c.plan)
		if err != nil {
			return outcome{}, err
		}
		call.plan.cachedByAll = call.plan.cachedByAll && c.plan.cachedByAll
	}
	for i := range parts {
		if len(parts[i].Apart) > 0 && !areApart(answers[i].selectors, parts[i].Apart) {
			return outcome{}, ErrNotApart
		}
	}
	if len(call.costs) == 0 {
		return outcome{}, nil
	}
	call.body = func(shards []int) message { return newPartsRequest(parts, answers, shards) }
	if isOneQuestion(parts) {
		call.method = methodPoints
		call.body = func(shards []int) message { return newPointsRequest(planned[0].Question, call.plan, shards) }
	}
	return call.gatherRows(ctx, held)
}

// areApart tells whether the values of some labels tell the machines of some selectors apart.
func areApart(selectors []*chosen, labels []string) bool {
	machines := map[string]string{}
	var key []byte
	for _, c := range selectors {
		if c.plan == nil {
			continue
		}
		for _, selected := range slices.Concat(c.plan.selected, c.plan.targets) {
			for i := range selected.Sources {
				s := &selected.Sources[i]
				if !c.Concerns(s) {
					continue
				}
				key = key[:0]
				for _, name := range labels {
					value := s.Machine.Label(name)
					if s.Target != nil {
						value = s.FixedLabel(name)
					}
					if value == "" {
						return false
					}
					key = append(append(key, value...), 0xff)
				}
				switch machines[string(key)] {
				case s.Machine.Name:
				case "":
					machines[string(key)] = s.Machine.Name
				default:
					return false
				}
			}
		}
	}
	return true
}

// splitReplies gives each answer its share of each reply.
func splitReplies(answers []PartAnswer, replies [][]byte, isOne bool) error {
	if isOne {
		answers[0].Replies = replies
		return nil
	}
	for _, reply := range replies {
		in := codec.Reader{B: reply}
		for i := 0; i < len(answers) && len(reply) > 0; i++ { // a node whose shards have all failed sends nothing
			answers[i].Replies = append(answers[i].Replies, in.Sized())
		}
		if in.Err() != nil {
			return internalError(in.Err())
		}
	}
	return nil
}

// partsRequest asks for some parts. The reply has the rows of each, after their length.
type partsRequest []partRequest

type partRequest struct {
	Selectors []pointsRequest
	Program   string
}

func newPartsRequest(parts []Part, answers []PartAnswer, shards []int) *partsRequest {
	body := make(partsRequest, len(parts))
	for i := range parts {
		body[i].Program = string(parts[i].Program)
		for _, c := range answers[i].selectors {
			body[i].Selectors = append(body[i].Selectors, *newPointsRequest(c.Question, cmp.Or(c.plan, new(plan)), shards))
		}
	}
	return &body
}

func (r *partsRequest) code(c *coder) {
	codeList(c, (*[]partRequest)(r), func(c *coder, part *partRequest) {
		c.text(&part.Program)
		codeList(c, &part.Selectors, func(c *coder, s *pointsRequest) {
			s.codeFirst(c)
			s.codeRest(c)
			codeNumber(c, &s.Question.Block)
		})
	})
}

func (e *Service) serveParts(ctx context.Context, from string, payload []byte) ([]byte, error) {
	var r request
	var body partsRequest
	_, err := decode(payload, &r, &body)
	if err != nil {
		return nil, err
	}
	var nothing scanRequest // the sources are selected below
	span := &nothing.Question.Span
	span.From = model.Forever
	for _, part := range body {
		for _, s := range part.Selectors {
			span.From, span.To = min(span.From, s.Question.Range().From), max(span.To, s.Question.To)
		}
	}
	return e.scanWith(ctx, from, &r, &nothing, func(ctx context.Context, _ *scan.Question, in *scan.Input) ([]byte, error) {
		pieces := [][]byte{in.Prefix}
		in.Prefix = nil
		for i := range body {
			rows, err := e.scanPart(ctx, r.Asker, &body[i], in)
			if err != nil {
				return nil, err
			}
			defer buffers.Put(rows)
			pieces, in.MaxBytes = append(pieces, binary.AppendUvarint(nil, uint64(len(rows))), rows), in.MaxBytes-int64(len(rows))
		}
		return buffers.Join(pieces...), nil
	})
}

// scanPart returns the rows of a part, in a buffer that package buffers has lent.
func (e *Service) scanPart(ctx context.Context, asker string, part *partRequest, in *scan.Input) ([]byte, error) {
	questions, sources := make([]*points.Question, len(part.Selectors)), make([][]catalog.Selected, len(part.Selectors))
	for i := range part.Selectors {
		selected, err := e.selectForPoints(ctx, asker, &part.Selectors[i], in)
		if err != nil {
			return nil, err
		}
		questions[i], sources[i] = &part.Selectors[i].Question, selected
	}
	switch {
	case part.Program == "" && len(questions) == 1 && questions[0].Block > 0:
		return e.scanner.ScanDigests(ctx, questions[0], sources[0], in)
	case part.Program == "" && len(questions) == 1:
		return e.scanner.ScanPoints(ctx, questions[0], sources[0], in)
	case e.Programs == nil:
		return nil, NotInParts("a node runs no programs")
	}
	team := points.NewTeam(questions, sources, in.Memory, e.Cores, e.IdleCores())
	program, err := e.Programs(ctx, []byte(part.Program), team)
	if err != nil {
		return nil, err
	}
	return e.scanner.ScanProgram(ctx, program, team, in)
}
