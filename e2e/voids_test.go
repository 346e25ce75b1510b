package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

var (
	shellWord  = regexp.MustCompile(`"[^"]*"|\S+`)
	howToUndo  = regexp.MustCompile(`lacuna corrections reverse (\w+)`)
	importLoad = " --metric load --site ayr --machine-column host --period 1m"
)

// asTheManualGives runs a command of the page on corrections, with pairs of placeholders and what stands for them.
func (h *lateHour) asTheManualGives(status int, line string, pairs ...string) string {
	h.t.Helper()
	page, err := os.ReadFile("../docs/reference/correcting.md")
	if must(h.t, err); !strings.Contains(strings.ReplaceAll(string(page), "\\\n  ", ""), line) {
		h.t.Fatalf("the manual does not say %q", line)
	}
	words := shellWord.FindAllString(line, -1)[1:]
	for i, word := range words {
		words[i] = strings.NewReplacer(pairs...).Replace(strings.Trim(word, `"`))
	}
	got, out := h.command(words...)
	if got != status {
		h.t.Fatalf("%s exits with %d:\n%s", line, got, out)
	}
	return out
}

// loadFile writes one with a value in each of some minutes, for two hosts.
func (h *lateHour) loadFile(port string, from, to, value int) string {
	rows := "time,host,value\n"
	for n := from; n < to; n++ {
		rows += fmt.Sprintf("%d,wn1%s,%d\n%[1]d,wn2%[2]s,%[3]d\n", h.minute(n), port, value)
	}
	path := filepath.Join(h.t.TempDir(), "load.csv")
	must(h.t, os.WriteFile(path, []byte(rows), 0o600))
	return path
}

// importing returns the command that imports the file of loadFile, which is whole up to its last minute's end.
func (h *lateHour) importing(port string, from, to, value int) string {
	return fmt.Sprint("import ", h.loadFile(port, from, to, value), importLoad, " --through ", h.minute(to))
}

func withoutLate(all []client.Correction) []client.Correction {
	return slices.DeleteFunc(all, func(c client.Correction) bool { return c.Kind == wire.Late })
}

// expectLoad asks some nodes for the site's load in each third of the hour, and for the reasons of its corrections.
func (h *lateHour) expectLoad(want string, nodes ...int) {
	h.t.Helper()
	for _, i := range nodes {
		a, err := h.clientWith("", i).Query(h.t.Context(), client.Query{Metric: "load", From: h.from, To: h.to, Step: 20 * client.Minute})
		must(h.t, err)
		got := fmt.Sprint(a.Series[0].Observed)
		for _, c := range withoutLate(a.Corrections) {
			got += ", " + c.Reason
		}
		if got != want || !a.Complete {
			h.t.Fatalf("node %d gives %s, with %d missing, want %s", i, got, a.Missing, want)
		}
	}
}

func TestABadImportIsUndoneThroughACutLinkAndAFailedNode(t *testing.T) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		h.expect(0, h.importing("", 0, 60, 1))
		twice := h.importing(":9100", 0, 60, 1) + " --keep-port --alike distinct"
		h.expect(0, twice)
		h.expectLoad("[4 4 4]", 0)

		h.Cut(0, 1)
		const void = `lacuna machines void wn1:9100 wn2:9100 --reason "imported twice"`
		if preview := h.asTheManualGives(2, void); !regexp.MustCompile(`wn2:9100 .* for ever +60\n`).MatchString(preview) {
			t.Errorf("the preview is:\n%s", preview)
		}
		h.expectLoad("[4 4 4]", 0, 1, 2)
		h.asTheManualGives(0, void+" --yes")
		h.expectLoad("[2 2 2], imported twice", 0, 1, 2)
		h.expect(1, twice, "rows lie in voided time", "--replace", "nothing was written")
		h.expect(1, `query load --match machine="wn1:9100"`, "is voided", "imported twice")

		h.Heal()
		h.WaitReady()
		h.Stop(0)
		const replace = `lacuna import fixed.csv --metric load --site ayr --machine-column host --period 1m --min 0 --max 512 ` +
			`--through 2027-01-01T11:40:00Z --replace --reason "wrong unit"`
		fixed := h.loadFile("", 20, 40, 5)
		id := howToUndo.FindStringSubmatch(h.asTheManualGives(0, replace, "fixed.csv", fixed))[1]
		h.expectLoad("[2 10 2], wrong unit, imported twice", 1, 2)
		if again := h.asTheManualGives(0, replace, "fixed.csv", fixed); !strings.Contains(again, " 0  readings saved") || !strings.Contains(again, id) {
			t.Errorf("the same import changes something:\n%s", again)
		}
		h.Start(0)
		h.WaitReady()
		h.Stop(1)
		h.expectLoad("[2 10 2], wrong unit, imported twice", 0, 2)
		h.expect(0, "query load --from 2027-01-01T11:00 --to 2027-01-01T12:00", "correction "+id+" (void) of load on wn1 and 1 more")

		h.expect(2, "corrections reverse "+id, "nothing is changed yet")
		h.asTheManualGives(0, "lacuna corrections reverse ID --yes", "ID", id)
		h.expectLoad("[2 2 2], imported twice", 0, 2)
		if list := h.asTheManualGives(0, "lacuna corrections"); strings.Count(list, id) != 4 || strings.Count(list, "reversal") != 2 {
			t.Errorf("the list is:\n%s", list)
		}
		h.Start(1)
		h.WaitReady()
		h.expectLoad("[2 2 2], imported twice", 1)
	})
}

// The stream has a reading of 1 in each slot of ten minutes. Rows with 5 replace some.
func TestAReplacementLeavesNoPartOfASlotForOff(t *testing.T) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		for _, c := range []struct {
			machine        string
			from, to, step int
			want           string
		}{
			{"finer", 15, 25, 1, "[1 0 5 5 0 1 1 1] [1 9 5 5 9 1 1 1]"},
			{"held", 15, 30, 2, "[1 0 5 5 5 1 1 1] [1 9 5 5 5 1 1 1]"},
			{"offset", 15, 35, 10, "[1 5 5 5 5 1 1 1] [1 5 5 5 5 1 1 1]"},
		} {
			stream := client.Stream{Period: 10 * client.Minute, Hold: 10 * client.Minute}
			h.declare(client.Machine{Name: c.machine, Site: "bude", Start: &h.from, Streams: map[string]client.Stream{"load": stream}})
			h.write(client.Run{Machine: c.machine, Metric: "load", Seq: 1, Time: h.from, Values: []float64{1, 1, 1, 1, 1, 1}})
			rows, path := "time,value\n", filepath.Join(t.TempDir(), "load.csv")
			for n := c.from; n < c.to; n += c.step {
				rows += fmt.Sprintf("%d,5\n", h.minute(n))
			}
			must(t, os.WriteFile(path, []byte(rows), 0o600))
			for range 2 {
				h.expect(0, fmt.Sprintf("import %s --metric load --site bude --machine %s --period %dm --min 0 --max 9 --through %d --replace --reason x",
					path, c.machine, c.step, h.minute(c.to)))
				a, err := h.archive.Query(t.Context(), client.Query{
					Metric: "load", Match: client.MatchMachines(c.machine), From: h.minute(5), To: h.minute(45), Step: 5 * client.Minute,
				})
				must(t, err)
				if got := fmt.Sprint(a.Series[0].Lower, a.Series[0].Upper); got != c.want {
					t.Errorf("%s rows give the bounds %s, want %s", c.machine, got, c.want)
				}
			}
		}
	})
}

func TestAStandInThatMayBeAnotherMachineIsNotVoidedWithItsNamesake(t *testing.T) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		h.expect(0, h.importing("", 0, 60, 1))
		streams := map[string]client.Stream{"load": {Period: client.Minute, Hold: client.Minute, Min: new(client.Float(0)), Max: new(client.Float(9))}}
		for name, labels := range map[string]map[string]string{
			"clone": {wire.StandsFor: "wn1"}, "own": {wire.StandsFor: "wn2", wire.LostTerm: "true"},
		} {
			h.declare(client.Machine{Name: name, Site: "ayr", Labels: labels, Start: &h.from, Streams: streams})
		}
		h.expect(0, h.importing("", 0, 60, 5)+" --replace --reason x")
		a, err := h.archive.Query(t.Context(), client.Query{Metric: "load", From: h.from, To: h.to})
		if must(t, err); a.Series[0].Lower[0] != 10 || a.Series[0].Upper[0] != 19 {
			t.Errorf("got %+v, want 10 to 19", a.Series[0])
		}
	})
}

// Machine v is voided from minute 20 to 30, and t is retired for that time. Both have a counter, as a stream and as a series.
func TestVoidedTimeIsAnsweredLikeThatBetweenTwoTerms(t *testing.T) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		streams := map[string]client.Stream{
			"jobs": {Period: client.Minute, Hold: client.Minute, Min: new(client.Float(0)), Max: new(client.Float(60))},
			slurm:  {Period: client.Minute, Hold: client.Minute, Target: &client.Target{Profile: slurmProfile(60)[1:]}},
		}
		h.declare(client.Machine{Name: "v", Site: "bude", Start: &h.from, Streams: streams},
			client.Machine{Name: "t", Term: 1, Site: "bude", Start: &h.from, End: new(h.minute(20)), Streams: streams},
			client.Machine{Name: "t", Term: 2, Since: new(h.minute(30))})
		for n := range 55 {
			one, err := client.NewScrape(client.Sample{Metric: "slurm_jobs", Labels: map[string]string{"account": fmt.Sprint(n / 10)}, Value: client.Float(n)})
			must(t, err)
			for _, machine := range []string{"v", "t"} {
				if n%9 != 4 && (machine == "v" || n/10 != 2) {
					h.write(client.Run{Machine: machine, Metric: "jobs", Seq: int64(n + 1), Time: h.minute(n), Values: []float64{float64(n)}},
						client.Run{Machine: machine, Metric: slurm, Seq: int64(n + 1), Time: h.minute(n), Scrapes: client.Scrapes{one}})
				}
			}
		}
		made, err := h.archive.Void(t.Context(), client.Void{Match: `machine="v"`, From: h.minute(20), To: h.minute(30), Reason: "a drill"})
		must(t, err)

		hour := fmt.Sprintf("&from=%d&to=%d", h.from, h.to)
		requests := []string{
			"/v1/query?metric=METRIC&match=MATCH&step=5m&by=machine" + hour, "/v1/query?metric=METRIC&match=MATCH&step=25m&over=last" + hour,
			"/v1/readings?metric=METRIC&match=MATCH" + hour, "/v1/availability?metric=METRIC&match=MATCH&silent_for=1m" + hour,
			fmt.Sprintf("/api/v1/query?query=METRICMATCH[1h]&time=%d", h.to/1000),
		}
		for _, x := range strings.Fields("X rate(X[15m]) sum(increase(X[7m])) changes(X[20m]) quantile_over_time(0.5,X[15m]) absent(X) deriv(X[15m]) irate(X[15m])") {
			x = strings.ReplaceAll(x, "X", "METRICMATCH")
			requests = append(requests, "/v1/eval?step=2m&expr="+x+hour,
				fmt.Sprintf("/api/v1/query_range?step=120&query=%s&start=%d&end=%d", x, h.from/1000, h.to/1000))
		}
		ask := func(request, metric, machine string) (text string, named bool) {
			request = strings.NewReplacer("METRIC", metric, "MATCH", url.QueryEscape(`{machine="`+machine+`"}`)).Replace(request)
			var reply map[string]any
			must(t, h.archive.Call(t.Context(), http.MethodGet, request, nil, nil, &reply))
			named = strings.Contains(fmt.Sprint(reply["corrections"], reply["infos"]), made.Corrections[0].ID)
			delete(reply, "corrections")
			delete(reply, "infos")
			b, err := json.Marshal(reply)
			must(t, err)
			return strings.NewReplacer(`"`+machine+`"`, `"m"`, `\"`+machine+`\"`, "m").Replace(string(b)), named
		}
		for _, request := range requests {
			for _, metric := range []string{"jobs", "slurm_jobs"} {
				got, named := ask(request, metric, "v")
				if want, wronglyNamed := ask(request, metric, "t"); got != want || !named || wronglyNamed {
					t.Errorf("%s of %s names the void: %v and %v, and gives\n%s, want\n%s", request, metric, named, wronglyNamed, got, want)
				}
			}
		}
	})
}

func TestFactsInVoidedTimeAreRefusedButCountAfterAReversal(t *testing.T) {
	withLateHour(t, 3, true, func(t *testing.T, h *lateHour) {
		ctx, void := t.Context(), client.Void{Match: `machine="n2"`, From: h.minute(30), Reason: "a drill"}
		var clients []*client.Client
		for _, site := range []string{"ayr", "bude"} {
			secret, err := h.archive.CreateToken(ctx, client.Token{Name: site, Role: "write", Sites: []string{site}})
			must(t, err)
			clients = append(clients, h.clientWith(secret))
		}
		own, other := clients[0], clients[1]
		if _, err := own.Void(ctx, void); !client.HasCode(err, client.CodeForbidden) {
			t.Errorf("a write token voids: %v", err)
		}
		if _, err := h.archive.Void(ctx, client.Void{Match: void.Match, Metric: "slurm_jobs", Reason: "x"}); !strings.Contains(fmt.Sprint(err), slurm) {
			t.Errorf("one metric of a target is voided: %v", err)
		}
		made, err := h.archive.Void(ctx, void)
		must(t, err)
		reversal := made.Corrections[0]
		reversal.Kind = wire.Reversed
		if _, err := own.Declare(ctx, client.Declaration{Machines: wire.Correcting([]client.Correction{reversal}).Machines}); err == nil {
			t.Error("a write token reverses")
		}
		for c, want := range map[*client.Client]int{own: 1, other: 0} {
			if list, err := c.Corrections(ctx, "", ""); err != nil || len(withoutLate(list.Corrections)) != want {
				t.Errorf("a site's token lists %v, %v, want %d", list, err, want)
			}
		}

		spooled := h.run("n2", 50, 60)
		spooled.Term = 1
		result, err := own.Write(ctx, &client.Write{Runs: []client.Run{h.run("n2", 40, 50), spooled}})
		if err != nil || result.Saved != 10 || len(result.Refused) != 1 || result.Refused[0].Code != client.CodeVoided {
			t.Errorf("a write into the void gives %+v, %v", result, err)
		}
		expect := func(want string) {
			t.Helper()
			a, err := own.Query(ctx, client.Query{Metric: "jobs", From: h.from, To: h.to, Step: 30 * client.Minute})
			must(t, err)
			var present client.Evaluation
			must(t, own.Call(ctx, http.MethodGet, "/v1/now?metric=jobs", nil, nil, &present))
			if got := fmt.Sprint(a.Series[0].Observed, a.Complete, present.Series[0].Value, len(withoutLate(present.Corrections))); got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		}
		expect("[20 10] true [10] 1")
		_, err = h.archive.Reverse(ctx, client.Reversal{ID: reversal.ID})
		must(t, err)
		expect("[20 20] true [20] 0")
		void.ID = reversal.ID
		if _, err := h.archive.Void(ctx, void); !client.HasCode(err, client.CodeConflict) {
			t.Errorf("a late copy of the void gives %v", err)
		}
	})
}

func TestAnEarlierClientReadsAroundAVoidButCannotBackItUp(t *testing.T) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		_, err := h.archive.Void(t.Context(), client.Void{Match: `machine="n2"`, Reason: "a drill"})
		must(t, err)
		for to, want := range map[int64]int{h.to: http.StatusOK, client.MaxTime: http.StatusBadRequest} {
			r, err := http.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprintf("%s/v1/readings?metric=jobs&from=%d&to=%d", h.URL(0), h.from, to), nil)
			must(t, err)
			r.Header.Set("Accept", wire.AcceptLatest+wire.WholeListings)
			reply, err := h.Transport.RoundTrip(r)
			must(t, err)
			body, err := io.ReadAll(reply.Body)
			must(t, errors.Join(err, reply.Body.Close()))
			if reply.StatusCode != want || strings.Contains(string(body), "a drill") || want != http.StatusOK && !strings.Contains(string(body), "a void") {
				t.Errorf("readings up to %d give %d: %q", to, reply.StatusCode, body)
			}
		}
	})
}

func TestACommandThatFailsShowsNoChange(t *testing.T) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		for _, line := range []string{"machines retire n1 --at now-30m", "machines change n1 --label a=b --since now-30m --backdate"} {
			h.expect(2, line, "MACHINE", "nothing is changed yet")
			if status, out := h.command(strings.Fields(line + " --yes")...); status != 1 || strings.Contains(out, "MACHINE") {
				t.Errorf("%s exits with %d:\n%s", line, status, out)
			}
		}
	})
}
