package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// through returns a client whose requests go to the node that route names, if any, and whose replies pass through edit.
func through(t *testing.T, route func(*http.Request) string, edit func([]byte) []byte) *client.Client {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		to, _ := url.Parse(route(r))
		reply := httptest.NewRecorder()
		r.Header.Del("Accept-Encoding")
		httputil.NewSingleHostReverseProxy(to).ServeHTTP(reply, r)
		w.Header().Set("Content-Type", reply.Header().Get("Content-Type"))
		w.WriteHeader(reply.Code)
		_, _ = w.Write(edit(reply.Body.Bytes()))
	}))
	t.Cleanup(proxy.Close)
	c, err := client.New(client.Config{URLs: []string{proxy.URL}})
	check(t, err)
	t.Cleanup(c.Close)
	return c
}

func TestABackupFailsIfAnotherArchiveAnswers(t *testing.T) {
	t.Parallel()
	old, empty := nodetest.Start(t, 3), nodetest.Start(t, 3)
	story{t, old.Client()}.run("n1", 0, 1)
	for _, forGood := range []bool{false, true} {
		var replaced atomic.Bool
		c := through(t, func(r *http.Request) string {
			if reads := strings.HasSuffix(r.URL.Path, "/readings"); reads || replaced.Load() {
				replaced.Store(forGood)
				return empty.URL(0)
			}
			return old.URL(0)
		}, bytes.Clone)
		if totals, err := Write(t.Context(), c, new(bytes.Buffer), quietly); err == nil {
			t.Errorf("it passed for whole with %+v", totals)
		}
	}
	file := rewrite(t, backUp(t, old.Client()), func(*Header) {}, new(Totals))
	if _, _, err := Check(bytes.NewReader(file)); err == nil {
		t.Error("a file without the readings of its source passed for whole")
	}
}

func TestABackupKeepsARetractionThatCameBeforeItsRead(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	old.declare(hourly("n1", "ayr", new(day(0)), 64))
	meanwhile := sync.OnceFunc(func() {
		old.declare(client.Machine{Name: "n1", Retracted: map[string][]client.Span{"jobs": {{From: day(0), To: day(1)}}}})
		old.write("n1", 0, 0, 1)
	})
	var file bytes.Buffer
	_, err := Write(t.Context(), old.Client, &file, func(_, _ int64) { meanwhile() })
	check(t, err)
	newStory(t).restore(file.Bytes()).expect("", 0, old.total("", 0))
}

func TestRestoredTimeIsRefusedUntilItIsVouchedFor(t *testing.T) {
	t.Parallel()
	old, fresh := newStory(t), newStory(t)
	old.run("n1", 0, 1)
	file := old.backUpOn(1)
	for _, s := range []story{old, fresh} {
		_, err := Options{}.Restore(t.Context(), s.Client, bytes.NewReader(file), quietly)
		check(t, err)
	}
	old.expect("", 0, once)
	fresh.write("n1", 0, 1, 2)
	for _, match := range []string{"", `machine="n1"`} {
		fresh.expect(match, 0, client.CodeExpired) // it may have been retracted since
		fresh.expect(match, 1, client.CodeExpired) // others may have run
	}
	stored, err := fresh.Readings(t.Context(), client.Selection{Metric: "jobs", From: day(0), To: day(2)})
	if err != nil || stored.Stored != 48 || stored.Complete {
		t.Errorf("got %+v, %v", stored, err)
	}
	vouch(t, fresh.Client)
	_, err = Options{}.Restore(t.Context(), fresh.Client, bytes.NewReader(file), quietly)
	check(t, err)
	fresh.expect("", 1, once)
}

func TestNothingIsKnownUntilAllMachinesAreDeclared(t *testing.T) {
	t.Parallel()
	old, cluster := newStory(t), nodetest.Start(t, 3)
	var machines []client.Machine
	for i := range frameMachines + 1 {
		machines = append(machines, hourly(fmt.Sprint("n", i), "ayr", new(day(0)), 64))
	}
	old.declare(machines...)
	fresh := story{t, cluster.Client()}
	ctx, interrupt := context.WithCancel(t.Context())
	c := through(t, func(*http.Request) string { return cluster.URL(0) }, func(reply []byte) []byte {
		if bytes.HasPrefix(reply, []byte(`{"inventory":`)) && len(fresh.names()) > 0 {
			interrupt()
		}
		return reply
	})
	if _, err := Restore(ctx, c, bytes.NewReader(backUp(t, old.Client)), quietly); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v", err)
	}
	vouch(t, fresh.Client)
	fresh.expect("", 0, client.CodeExpired)
	fresh.expect("", 31, client.CodeExpired)
	if _, err := Write(t.Context(), fresh.Client, new(bytes.Buffer), quietly); err == nil {
		t.Error("half an archive was backed up")
	}
}

func TestADayMustBeKnownOfEachMergedArchive(t *testing.T) {
	t.Parallel()
	first, second := newStory(t), newStory(t)
	first.run("n1", 0, 1)
	first.run("n2", 7, 8)
	older := first.backUpOn(8)
	first.declare(client.Machine{Name: "n1", End: new(day(1))})
	first.expireBefore(6)
	second.run("m1", 0, 8)
	other := second.backUpOn(8)
	joined := newStory(t).restore(first.backUpOn(9), other)
	for _, s := range []story{newStory(t).restore(backUp(t, joined.Client), other), joined} {
		s.expect("", 0, client.CodeExpired)
		s.restore(older).expect("", 0, "16..16 of 48")
	}
}

func TestANameIsKnownOnlyFromItsFirstKeptTerm(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	old.run("n1", 0, 1)
	old.relabel("n1", 2, 4)
	old.expireBefore(6)
	fresh := newStory(t).restore(old.backUpOn(9))
	fresh.expect(`machine="n1"`, 0, client.CodeExpired)
	fresh.expect(`machine="n1"`, 4, unknown)
}

func TestALongerRetentionOfANewClusterKeepsMore(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	old.run("n1", 0, 30)
	file := old.backUpOn(30)
	for _, retention := range []string{"forever", "40d"} {
		cluster := nodetest.Start(t, 3, func(cfg *node.Config) { cfg.Retention = 48 * time.Hour })
		fresh := story{t, cluster.Client()}
		check(t, fresh.SetRetention(t.Context(), wire.RetentionChange{Retention: retention}))
		fresh.restore(file).expect("", 0, once)
		if state, err := fresh.CurrentCluster(t.Context()); err != nil || retention == "40d" && state.Horizon < day(0)-11*model.Day {
			t.Errorf("got %+v, %v", state, err)
		}
	}
}

func TestANewerBackupLeavesAllTimeInDoubt(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	old.run("n1", 0, 3)
	fresh := newStory(t).restore(old.backUpOn(1))
	check(t, fresh.restoreUnmerged(old.backUpOn(2)))
	for n := range 3 {
		fresh.expect("", n, client.CodeExpired)
	}
	vouch(t, fresh.Client)
	fresh.expect("", 2, once)
}
