package e2e

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/wire"
)

// lateHour is a cluster in virtual time. In the hour before noon, n1 of site ayr has had 10 jobs in each minute, of at most 60.
// So has n2, as a stream and as a series, but its last 20 readings have yet to come.
type lateHour struct {
	*nodetest.Cluster
	t        *testing.T
	archive  *client.Client
	settings client.Config
	from, to int64
}

func withLateHour(t *testing.T, nodes int, secured bool, test func(*testing.T, *lateHour), options ...nodetest.Option) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		h := &lateHour{t: t, to: time.Now().UnixMilli(), from: time.Now().Add(-time.Hour).UnixMilli()}
		if secured {
			var option nodetest.Option
			option, h.settings = nodetest.Secured(t)
			options = append(options, option)
		}
		h.Cluster = nodetest.StartInMemory(t, nodes, options...)
		h.Transport.(*http.Transport).TLSClientConfig = h.settings.TLS
		h.settings.URLs, h.settings.Transport = h.URLs(), h.Transport
		h.archive = h.clientWith(h.settings.Token)
		jobs := client.Stream{Period: client.Minute, Hold: client.Minute, Min: new(client.Float(0)), Max: new(client.Float(60))}
		target := client.Stream{Period: client.Minute, Hold: client.Minute, Target: &client.Target{Profile: slurmProfile(60)[1:]}}
		h.declare(
			client.Machine{Name: "n1", Site: "ayr", Start: &h.from, Streams: map[string]client.Stream{"jobs": jobs}},
			client.Machine{Name: "n2", Site: "ayr", Start: &h.from, Streams: map[string]client.Stream{"jobs": jobs, slurm: target}})
		h.write(h.run("n1", 0, 60))
		h.deliver(0, 40)
		test(t, h)
	})
}

// clientWith returns a client of some nodes, or of all.
func (h *lateHour) clientWith(token string, nodes ...int) *client.Client {
	settings := h.settings
	if settings.Token = token; len(nodes) > 0 {
		settings.URLs = nil
	}
	for _, i := range nodes {
		settings.URLs = append(settings.URLs, h.URL(i))
	}
	c, err := client.New(settings)
	must(h.t, err)
	h.t.Cleanup(c.Close)
	return c
}

func (h *lateHour) declare(machines ...client.Machine) {
	h.t.Helper()
	_, err := h.archive.Declare(h.t.Context(), client.Declaration{Backdate: true, Machines: machines})
	must(h.t, err)
}

func (h *lateHour) minute(n int) int64 { return h.from + int64(n)*int64(client.Minute) }

func (h *lateHour) run(machine string, from, to int) client.Run {
	return client.Run{Machine: machine, Metric: "jobs", Seq: int64(from + 1), Time: h.minute(from), Values: slices.Repeat([]float64{10}, to-from)}
}

func (h *lateHour) write(runs ...client.Run) {
	h.t.Helper()
	result, err := h.archive.Write(h.t.Context(), &client.Write{Runs: runs})
	must(h.t, err)
	must(h.t, result.Err())
}

// deliver sends the readings of n2 in some minutes.
func (h *lateHour) deliver(from, to int) {
	h.t.Helper()
	one, err := client.NewScrape(client.Sample{Metric: "slurm_jobs", Labels: map[string]string{"account": "cms"}, Value: 10})
	must(h.t, err)
	scrapes := h.run("n2", from, to)
	scrapes.Metric, scrapes.Values = slurm, nil
	for range to - from {
		scrapes.Scrapes = append(scrapes.Scrapes, one)
	}
	h.write(h.run("n2", from, to), scrapes)
}

// reply is what a test looks at in an answer or an evaluation.
type reply struct {
	Complete, Exact bool
	Waited          *client.Waited
	Times           []int64
	err             error
}

// inBackground is a question that waits.
type inBackground struct {
	t       *testing.T
	name    string
	replies chan reply
}

func (h *lateHour) background(name string, ask func() reply) inBackground {
	b := inBackground{h.t, name, make(chan reply, 1)}
	go func() { b.replies <- ask() }()
	return b
}

func (h *lateHour) await(ctx context.Context, c *client.Client, q client.Query) inBackground {
	if q.To == 0 {
		q.From, q.To = h.from, h.to
	}
	if q.Wait == 0 {
		q.Wait = wire.MaxWait
	}
	return h.background(q.Values().Encode(), func() reply {
		a, err := c.Query(ctx, q)
		if err != nil {
			return reply{err: err}
		}
		return reply{Complete: a.Complete, Waited: a.Waited}
	})
}

func (h *lateHour) awaitExpression(x client.Expression) inBackground {
	x.Wait = wire.MaxWait
	return h.background(x.Values().Encode(), func() reply {
		e, err := h.archive.Evaluate(h.t.Context(), x)
		if err != nil {
			return reply{err: err}
		}
		return reply{Exact: e.Exact, Waited: e.Waited, Times: e.Times}
	})
}

func stillWaiting(t *testing.T, questions ...inBackground) {
	t.Helper()
	time.Sleep(1500 * time.Millisecond)
	for _, b := range questions {
		if len(b.replies) > 0 {
			r := <-b.replies
			t.Fatalf("%s has returned too early: %+v, %v", b.name, r.Waited, r.err)
		}
	}
}

func (b inBackground) within(limit time.Duration) (r reply) {
	b.t.Helper()
	select {
	case r = <-b.replies:
	case <-time.After(limit):
		b.t.Fatalf("%s has not returned within %v", b.name, limit)
	}
	return r
}

// promptly is less than any pause after which a question that has heard of no change is tried again.
const promptly = 300 * time.Millisecond

func (b inBackground) returns(reason string, limit time.Duration) reply {
	b.t.Helper()
	r := b.within(limit)
	if r.err != nil || r.Waited.Reason != reason || r.Complete != (reason == client.WaitedComplete) || r.Exact != (reason == client.WaitedExact) {
		b.t.Fatalf("%s gives %+v, %+v; want %s", b.name, r, r.Waited, reason)
	}
	return r
}

func TestAQuestionReturnsAsSoonAsItsAnswerWillDo(t *testing.T) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		ask := func(q client.Query) inBackground { return h.await(t.Context(), h.archive, q) }
		evaluate := func(expr, tolerance string) inBackground {
			return h.awaitExpression(client.Expression{Expr: expr, Time: h.to - 1, Tolerance: tolerance})
		}
		const mean = "avg_over_time(sum(jobs)[1h:])" // each missing reading leaves it open by 1
		decided := []inBackground{evaluate(mean+" > 18", ""), evaluate("sum(sum_over_time(slurm_jobs[1h])) > 490", "")}
		good := []inBackground{
			ask(client.Query{Metric: "jobs", Tolerance: "5.5"}), ask(client.Query{Metric: "jobs", Over: "avg", Tolerance: "30%"}),
			ask(client.Query{Metric: "slurm_jobs", Tolerance: "5.5"}), evaluate(mean, "5.5"), evaluate(mean+" > 18", "5.5"),
		}
		complete := []inBackground{
			ask(client.Query{Metric: "jobs"}), ask(client.Query{Metric: "jobs", Over: "max", Step: client.Minute}),
			ask(client.Query{Metric: "jobs", Calendar: "day", Tolerance: "0"}), ask(client.Query{Metric: "slurm_jobs", By: []string{"account"}}),
		}
		exact := []inBackground{
			evaluate(mean, ""), evaluate("deriv(jobs[1h])", ""), evaluate("stddev_over_time(slurm_jobs[1h])", ""),
			h.awaitExpression(client.Expression{Expr: "sum(jobs)", From: h.from, To: h.to - 1, Step: client.Minute}),
		}
		for _, step := range []struct {
			from, to      int
			reason        string
			ending, going []inBackground
		}{
			{40, 45, "", nil, slices.Concat(decided, good, complete, exact)},
			{45, 50, client.WaitedDecided, decided, slices.Concat(good, complete, exact)},
			{55, 60, client.WaitedGoodEnough, good, slices.Concat(complete, exact)},
			{50, 55, client.WaitedComplete, complete, nil},
			{50, 55, client.WaitedExact, exact, nil},
		} {
			time.Sleep(3 * time.Second)
			h.deliver(step.from, step.to)
			for _, b := range step.ending {
				b.returns(step.reason, promptly)
			}
			stillWaiting(t, step.going...)
		}
	})
}

func TestAWaitEndsWhenItsHolesAreGivenUpOrItsTimeIsOver(t *testing.T) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		jobs := client.Query{Metric: "jobs"}
		patient := []inBackground{
			h.await(t.Context(), h.archive, jobs), h.await(t.Context(), h.archive, client.Query{Metric: "slurm_jobs", Tolerance: "1"}),
			h.awaitExpression(client.Expression{Expr: "sum(jobs) > 15", Time: h.to - 1}),
		}
		hurried, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		h.await(hurried, h.archive, jobs).returns(client.WaitedTimeout, 2*time.Second)
		jobs.Wait = 7 * client.Second
		if r := h.await(t.Context(), h.archive, jobs).returns(client.WaitedTimeout, jobs.Wait.Std()+promptly); r.Waited.For < jobs.Wait {
			t.Errorf("it has waited only %s", r.Waited.For)
		}
		for _, before := range []int64{h.minute(59), h.to} {
			stillWaiting(t, patient...)
			h.declare(client.Machine{Name: "n2", Streams: map[string]client.Stream{"jobs": {GivenUp: &before}, slurm: {GivenUp: &before}}})
		}
		for _, b := range patient {
			b.returns(client.WaitedGivenUp, 2*time.Second)
		}
	})
}

func TestAWaitRestsOnTheTimeThatItsQuestionDoes(t *testing.T) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		h.declare(client.Machine{Name: "held", Site: "bude", Start: &h.from, Streams: map[string]client.Stream{
			"jobs": {Period: client.Minute, Hold: 5 * client.Minute},
		}})
		h.write(h.run("held", 0, 28))
		q := client.Query{Metric: "jobs", Match: `{site="bude"}`, From: h.minute(30), To: h.to}
		level := h.await(t.Context(), h.archive, q)
		q.Over = "avg"
		over := h.await(t.Context(), h.archive, q)
		retiring := h.await(t.Context(), h.archive, client.Query{Metric: "jobs", Match: `{site="ayr"}`})
		stillWaiting(t, level, over)
		h.write(h.run("held", 30, 60))
		over.returns(client.WaitedComplete, promptly)
		stillWaiting(t, level, retiring)
		h.write(h.run("held", 28, 30))
		level.returns(client.WaitedComplete, promptly)
		h.declare(client.Machine{Name: "n2", End: new(h.minute(40))})
		retiring.returns(client.WaitedComplete, 2*time.Second)
	})
}

func TestAWindowDoesNotWaitForAGapBeforeIt(t *testing.T) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		h.declare(client.Machine{
			Name: "held", Site: "bude", Start: &h.from, Streams: map[string]client.Stream{"jobs": {Period: client.Minute, Hold: 5 * client.Minute}},
			Retracted: map[string][]client.Span{"jobs": {{From: h.minute(32), To: h.minute(33)}}},
		})
		h.write(h.run("held", 0, 29), h.run("held", 30, 60))
		mean := h.awaitExpression(client.Expression{Expr: `avg_over_time(jobs{site="bude"}[5m])`, Time: h.minute(35) - 1})
		mean.returns(client.WaitedGivenUp, 2*time.Second)
	})
}

func TestAWaitForAComingInstantEndsWithItThoughItReadsOnlyThePast(t *testing.T) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		const ahead = 10 * time.Second
		at := time.Now().Add(ahead).UnixMilli()
		sum := h.awaitExpression(client.Expression{Expr: fmt.Sprintf("sum(jobs offset %dms)", at-h.minute(20)), Time: at})
		stillWaiting(t, sum)
		sum.returns(client.WaitedExact, ahead)
	})
}

func TestThePresentStaysWhereItWasWhenAQuestionCame(t *testing.T) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		present := h.awaitExpression(client.Expression{Expr: "sum(jobs) > 15"})
		lastHalf := h.background("settled", func() (r reply) {
			var a client.Answer
			v := url.Values{"metric": {"jobs"}, "from": {"settled-30m"}, "to": {"settled"}, "wait": {"10m"}}
			r.err = h.archive.Call(t.Context(), http.MethodGet, "/v1/query", v, nil, &a)
			r.Complete, r.Waited, r.Times = a.Complete, a.Waited, []int64{a.From, a.To}
			return r
		})
		time.Sleep(130 * time.Second) // longer than a request may take to arrive
		h.deliver(40, 59)
		got := slices.Concat(lastHalf.returns(client.WaitedComplete, promptly).Times, present.returns(client.WaitedExact, promptly).Times)
		if want := []int64{h.minute(29), h.minute(59), h.minute(59) - 1}; !slices.Equal(got, want) {
			t.Errorf("the times are %v, want %v", got, want)
		}
	})
}

func TestAWaitOutlastsTheNodeThatItWatches(t *testing.T) {
	for name, fail := range map[string]func(*nodetest.Cluster, int){"stopped": (*nodetest.Cluster).Stop, "cut off": (*nodetest.Cluster).Isolate} {
		t.Run(name, func(t *testing.T) {
			withLateHour(t, 4, false, func(t *testing.T, h *lateHour) {
				cluster, err := h.archive.Cluster(t.Context())
				must(t, err)
				replicas := cluster.Shards[slices.IndexFunc(cluster.Shards, func(s wire.Shard) bool { return len(s.Sites) > 0 })].Replicas
				watched, outsider := index(replicas[0]), 0+1+2+3
				for _, replica := range replicas {
					outsider -= index(replica)
				}
				complete := h.await(t.Context(), h.Client(outsider), client.Query{Metric: "jobs"})
				good := h.await(t.Context(), h.Client(outsider), client.Query{Metric: "jobs", Tolerance: "11"})
				stillWaiting(t, complete, good)
				fail(h.Cluster, watched)
				h.deliver(40, 50)
				good.returns(client.WaitedGoodEnough, 4*time.Second)
				stillWaiting(t, complete)
				h.deliver(50, 60)
				complete.returns(client.WaitedComplete, promptly)
			})
		})
	}
}

func TestAClientTakesWhatIsLeftOfAWaitToAnotherNode(t *testing.T) {
	for name, fail := range map[string]func(*nodetest.Cluster, int){"stopped": (*nodetest.Cluster).Stop, "cut off": (*nodetest.Cluster).Isolate} {
		t.Run(name, func(t *testing.T) {
			withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
				h.settings.Patience = time.Second
				impatient, began := h.clientWith(""), time.Now()
				var filled, unfilled []inBackground
				for range 3 { // one at each node
					filled = append(filled, h.await(t.Context(), impatient, client.Query{Metric: "jobs", Tolerance: "11"}))
					stillWaiting(t)
					unfilled = append(unfilled, h.await(t.Context(), impatient, client.Query{Metric: "jobs", Wait: 25 * client.Second}))
					stillWaiting(t)
				}
				failing := time.Now()
				if fail(h.Cluster, 0); time.Since(failing) > 3*time.Second {
					t.Errorf("the node took %v to stop", time.Since(failing))
				}
				time.Sleep(10 * time.Second)
				h.deliver(40, 50)
				for i := range 3 {
					filled[i].returns(client.WaitedGoodEnough, time.Second)
				}
				for i := range 3 {
					unfilled[i].returns(client.WaitedTimeout, time.Until(began.Add(34*time.Second)))
				}
			})
		})
	}
}

func (h *lateHour) readToken(name string, sites ...string) string {
	h.t.Helper()
	token, err := h.archive.CreateToken(h.t.Context(), client.Token{Name: name, Role: "read", Sites: sites})
	must(h.t, err)
	return token
}

func TestWaitingKeepsToEachTokensLimits(t *testing.T) {
	const seats = 8
	withLateHour(t, 3, true, func(t *testing.T, h *lateHour) {
		h.declare(client.Machine{Name: "silent", Site: "bude", Start: &h.from, Streams: map[string]client.Stream{"jobs": {Period: client.Minute}}})
		token := h.readToken("greedy")
		greedy, local := h.clientWith(token, 0), h.clientWith(h.readToken("local", "ayr"), 0)
		jobs := client.Query{Metric: "jobs"}
		var seated []inBackground
		for i := range seats / 2 {
			seated = append(seated, h.await(client.WithUser(t.Context(), fmt.Sprint("Åsa ", i%2)), greedy, jobs))
		}
		stillWaiting(t, seated...)
		h.settings.Patience = -1
		if r := h.await(t.Context(), h.clientWith(token, 0), jobs).within(promptly); !client.HasCode(r.err, client.CodeOverloaded) {
			t.Errorf("one more gets %+v", r)
		}
		own := h.await(t.Context(), local, jobs)
		stillWaiting(t, own)

		top, err := h.clientWith(h.settings.Token, 1).Top(t.Context(), client.Minute, "user")
		must(t, err)
		var waiting []string
		for _, u := range top.Askers {
			if u.Waiting > 0 && u.Running == 0 {
				waiting = append(waiting, fmt.Sprint(u.Token, "/", u.User, "=", u.Waiting))
			}
		}
		if slices.Sort(waiting); strings.Join(waiting, " ") != "greedy/Åsa 0=2 greedy/Åsa 1=2 local/=1" {
			t.Errorf("top shows as waiting: %v", waiting)
		}
		if _, err := local.Top(t.Context(), client.Minute, "user"); !client.HasCode(err, client.CodeForbidden) {
			t.Errorf("a site's token gets %v from top", err)
		}

		must(t, h.archive.RevokeToken(t.Context(), "greedy"))
		h.deliver(40, 60)
		own.returns(client.WaitedComplete, promptly)
		h.write(h.run("silent", 0, 60))
		for _, b := range seated {
			if r := b.within(time.Second); !client.HasCode(r.err, client.CodeUnauthorized) {
				t.Errorf("a revoked token gets %+v", r)
			}
		}
	}, func(cfg *node.Config) { cfg.Descriptors = 256 }) // which allows 16 connections
}

// command runs lacuna, and returns its exit status and all that it has printed.
func (h *lateHour) command(args ...string) (int, string) {
	var out strings.Builder
	console := &cli.Console{Out: &out, Err: &out, Transport: h.Transport}
	return cli.Main(h.t.Context(), append(args, "--url", strings.Join(h.URLs(), ",")), console), out.String()
}

func (h *lateHour) expect(status int, line string, texts ...string) {
	h.t.Helper()
	got, out := h.command(strings.Fields(line)...)
	if got != status || slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(out, text) }) {
		h.t.Errorf("lacuna %s exits with %d, want %d and %q:\n%s", line, got, status, texts, out)
	}
}

func TestCommandsTellAScriptWhetherItsAnswerWillDo(t *testing.T) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		const hour = "query jobs --from 2027-01-01T11:00 --to 2027-01-01T12:00 "
		h.expect(0, hour+"--tolerance 21", "INCOMPLETE, but good enough", "Good enough")
		h.expect(3, hour+"--tolerance 21 --require-complete", "not complete")
		h.expect(3, hour+"--tolerance 19", "not within")
		h.expect(3, hour+"--tolerance 41 --step 15m --format csv", "coverage,good_enough\n", ",true,20,", "334,true\n", "0.5,false\n")
		h.expect(3, hour+"--wait 2s", "waited 2s", "timeout")
		h.expect(3, hour+"--wait 0s --format json", `"reason":"timeout"`)
		h.expect(0, "now jobs --tolerance 60 --wait 1m", "but good enough", "good_enough.")
		h.expect(3, "eval sum(jobs)>15 --tolerance 100", "POSSIBLY")
		h.expect(0, "eval sum(jobs)>5 --wait 1m", "decided.")
		h.expect(0, "eval jobs{machine=\"n1\"} --from settled-2m --to settled --step 1m --require-exact", "11:56:59.999Z to 2027-01-01T11:58:59.999Z")
		for _, command := range []string{"query", "readings", "holes"} {
			h.expect(0, command+` jobs --match {machine="n1"} --from settled-10m --to settled --require-complete`, "10 readings")
		}
		h.expect(0, "availability jobs --from settled-10m --to settled", "11:49:00Z")
		for _, flag := range []string{"--tolerance=-1", "--tolerance NaN", "--tolerance 1%%", "--wait 11m", "--wait 5", "--to settled-"} {
			h.expect(2, "query jobs "+flag)
		}
		h.expect(0, "machines give-up n2 --before 2027-01-01T12:00 --yes")
		h.expect(4, hour+"--wait 1m", "given_up")
	})
}

func TestTopAddsUpAllNodesAndListsSlowQuestions(t *testing.T) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		ctx, q := client.WithUser(t.Context(), "=ada"), client.Query{Metric: "jobs", From: h.from, To: h.to, Wait: 2 * client.Second}
		for i := range 3 {
			_, err := h.Client(i).Query(ctx, q)
			must(t, err)
		}
		h.expect(0, "top --format csv", ",'=ada,0.000,3,0,0,0,")
		h.Isolate(0)
		h.settings.Patience = -1
		_, err := h.clientWith("", 0).Evaluate(ctx, client.Expression{Expr: "sum(jobs) > 1", Time: h.from})
		if !client.HasCode(err, client.CodeUnavailable) {
			t.Fatalf("a node that is cut off gives %v", err)
		}
		h.expect(3, "top", "this leaves out")
		h.Heal()
		time.Sleep(5 * time.Second)
		h.expect(0, "top --slow", " 503 ", "=ada", "/v1/eval", "expr=sum(jobs) > 1")
		h.expect(0, "top --by token --format csv", ",,0.000,4,1,0,1,")
		h.expect(2, "top --last 1h", "remember 15m")
	})
}

func TestAPartialAnswerIsAdvisedOnlyWhereItWorks(t *testing.T) {
	withLateHour(t, 5, false, func(t *testing.T, h *lateHour) {
		for i := range 20 {
			h.declare(client.Machine{Name: fmt.Sprint("m", i), Site: fmt.Sprint("s", i), Start: &h.from, Streams: map[string]client.Stream{"jobs": {Period: client.Minute}}})
		}
		h.settings.Patience = -1
		asker := h.clientWith("", 0)
		for i, works := range []bool{true, false} {
			h.Stop(2*i + 1)
			h.Stop(2*i + 2)
			q := client.Query{Metric: "jobs", From: h.from, To: h.minute(30), By: []string{"site"}}
			_, refusal := asker.Query(t.Context(), q)
			_, ofExpression := asker.Evaluate(t.Context(), client.Expression{Expr: "sum(jobs)", Time: h.from})
			q.Partial = true
			_, err := asker.Query(t.Context(), q)
			if (err == nil) != works || strings.Contains(refusal.Error(), "partial") != works || strings.Contains(ofExpression.Error(), "partial") {
				t.Errorf("with %d nodes down, a partial question gives %v, after the advice %q; an expression's is %q", 2*i+2, err, refusal, ofExpression)
			}
		}
	})
}

// The level at the beginning of a term may be that of a late reading of the term before, which the question does not select.
func TestAWaitRestsOnTheTermBeforeASeam(t *testing.T) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		h.declare(client.Machine{Name: "moved", Site: "bude", Start: &h.from, Streams: map[string]client.Stream{
			"jobs": {Period: client.Minute, Hold: 5 * client.Minute},
		}})
		h.write(h.run("moved", 0, 20))
		h.declare(client.Machine{Name: "moved", Term: 2, Since: new(h.minute(30)), Labels: map[string]string{"rack": "new"}})
		later := h.run("moved", 32, 60)
		later.Epoch, later.Seq = h.minute(30), 1
		h.write(later)
		level := h.await(t.Context(), h.archive, client.Query{Metric: "jobs", Match: `{rack="new"}`, From: h.minute(30), To: h.to})
		stillWaiting(t, level)
		result, err := h.archive.Write(t.Context(), &client.Write{Marks: []client.Mark{{Machine: "moved", Metric: "jobs", Seq: 20, Through: h.minute(30)}}})
		must(t, err)
		must(t, result.Err())
		level.returns(client.WaitedComplete, promptly)
	})
}

func TestAWaitLeavesOutTimeThatIsVoidedMeanwhile(t *testing.T) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		complete, good := h.await(t.Context(), h.archive, client.Query{Metric: "slurm_jobs"}), h.await(t.Context(), h.archive, client.Query{Metric: "jobs", Tolerance: "5.5"})
		stillWaiting(t, complete, good)
		h.expect(0, "machines void n2 --from 2027-01-01T11:50 --to 2027-01-01T12:00 --reason test --yes")
		stillWaiting(t, complete, good)
		h.deliver(40, 45)
		good.returns(client.WaitedGoodEnough, promptly)
		stillWaiting(t, complete)
		h.deliver(45, 50)
		complete.returns(client.WaitedComplete, promptly)
	})
}
