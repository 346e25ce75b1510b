package chaos

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// void is some whole steps in which the operator has said that nothing was due from a source, or has put other values.
type void struct {
	model.Span
	id string
	// value is that of all the replacement's readings, or 0 if there is none.
	value float64
}

// voidAt returns the latest void of a time, if any.
func (s *source) voidAt(t int64) *void {
	for _, v := range slices.Backward(s.voids) {
		if touch(v.Span, stepOf(t)) {
			return v
		}
	}
	return nil
}

// void may reach into the future, so that producers write into it. Without a source, it is of the whole machine.
func (f *federation) void(m *machine, only *source, ago, length time.Duration) {
	begin := model.Floor(now()-ago.Milliseconds(), step)
	v := &void{Span: model.Span{From: max(begin, m.life.From+3*step), To: begin + length.Milliseconds()}, id: fmt.Sprintf("%016x", now())}
	request, sources := client.Void{ID: v.id, Match: client.MatchMachines(m.name), Reason: "a drill"}, m.sources
	if only != nil {
		request.Metric, sources = stream(only.metric), []*source{only}
	}
	for _, s := range sources {
		if s.hasBegun() {
			v.From = max(v.From, s.start()+3*step)
		}
	}
	// Its target may yet begin, or take the queue over, and no group's start is to move.
	if target := m.source(slots); target != nil && (only == target || only == nil && !target.hasBegun()) {
		v.To = min(v.To, model.Floor(now(), step))
	}
	unknown := func(s *source) bool { return !s.isClear(v.Span) }
	if v.Empty() || m.hasTwoNames() || m.cedesQueue && only != nil || slices.ContainsFunc(sources, unknown) {
		return
	}
	request.From, request.To = v.From, v.To
	f.correct(func(ctx context.Context) error {
		_, err := f.admin.Void(ctx, request)
		return err
	})
	for _, s := range sources {
		s.addVoid(v)
	}
}

func (s *source) addVoid(v *void) {
	s.voids = append(s.voids, v)
	for _, edge := range []int64{v.From, v.To} {
		s.excuse(vague, "a void begins or ends", model.Span{From: edge - 1, To: edge + 1})
	}
}

// correct repeats a request until it is taken.
func (f *federation) correct(request func(context.Context) error) {
	f.record(func() {
		f.eventually(settleWithin, func(ctx context.Context) error {
			err := request(ctx)
			if err != nil {
				f.healNodes()
			}
			return err
		})
	})
}

// reverse ends one of a machine's voids.
func (f *federation) reverse(m *machine) {
	var all []*void
	for _, s := range m.sources {
		all = append(all, s.voids...)
	}
	if len(all) == 0 {
		return
	}
	v := oneOf(f.world, all...)
	f.correct(func(ctx context.Context) error {
		_, err := f.admin.Reverse(ctx, client.Reversal{ID: v.id})
		return err
	})
	for _, s := range m.sources {
		s.voids = slices.DeleteFunc(s.voids, func(other *void) bool { return other == v })
	}
}

var undoesImport = regexp.MustCompile(`corrections reverse (\w+)`)

// replace imports other values in place of some that have been imported.
func (f *federation) replace(m *machine) {
	s := m.sources[0]
	begin := oneOf(f.world, s.takenSoFar()...)
	v := &void{Span: model.Span{From: begin, To: begin + (10+f.random.Int64N(60))*step}, value: 1 + float64(now()%5900)/100}
	if v.To >= m.life.To {
		return
	}
	rows := []string{"time,value"}
	for t := v.From; t < v.To; t += step {
		rows = append(rows, fmt.Sprint(t, ",", v.value))
	}
	file := filepath.Join(f.newFolder(), "other.csv")
	f.must(os.WriteFile(file, []byte(strings.Join(rows, "\n")+"\n"), 0o600))
	f.record(func() {
		v.id = undoesImport.FindStringSubmatch(f.operate("import", file, "--replace", "--through", fmt.Sprint(v.To),
			"--metric", jobs, "--site", m.site, "--machine", m.name, "--period=10s", "--min=0", "--max=64"))[1]
	})
	s.addVoid(v)
	m.replaced = true
}
