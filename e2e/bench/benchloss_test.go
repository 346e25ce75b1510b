package bench

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/e2e/e2etest"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

const smallFederation = " --machines 200 --sites 1 --days 1 --metrics load"

// forgetful returns the address of an archive that acknowledges some runs of writes in JSON, and does not save them.
func forgetful(t *testing.T, archive string, forgets func(machine string, age time.Duration) bool) string {
	target, err := url.Parse(archive)
	must(t, err)
	c, err := client.New(client.Config{URLs: []string{archive}})
	must(t, err)
	t.Cleanup(c.Close)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/write" {
			proxy.ServeHTTP(w, r)
			return
		}
		var write client.Write
		if err := json.NewDecoder(r.Body).Decode(&write); err != nil {
			t.Error(err)
		}
		result := client.WriteResult{Saved: int64(write.Readings())}
		write.Runs = slices.DeleteFunc(write.Runs, func(run client.Run) bool {
			return forgets(run.Machine, time.Since(time.UnixMilli(sim.ReadingTime(&run, 0))))
		})
		if len(write.Runs) > 0 && sim.ClientSink(c)(r.Context(), &write) != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(result)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// expectFailure runs a command, which must fail and print something that matches want.
func expectFailure(t *testing.T, command, want string) {
	t.Helper()
	var out strings.Builder
	code := cli.Main(t.Context(), strings.Fields(command), &cli.Console{Out: &out, Err: &out})
	if code == 0 || !regexp.MustCompile(want).MatchString(out.String()) {
		t.Errorf("%s exited with %d, and should fail with %s:\n%s", command, code, want, &out)
	}
}

func TestReadingsThatALoadHasSavedAreNeverTakenForUnsent(t *testing.T) {
	t.Parallel()
	archive := nodetest.Start(t, 3).URLs()[0]
	lossy := forgetful(t, archive, func(machine string, _ time.Duration) bool { return machine == "n0000.site000" })
	e2etest.ExpectOutput(t, "sim load --json --to now-2h --url "+lossy+smallFederation, `^saved`)
	for _, command := range []string{
		"sim verify load", "bench single --each 1", "bench growth --count 1 --duration 1s", "bench --mix over --duration 1s --warmup 0s",
	} {
		expectFailure(t, command+" --url "+archive, `the archive has lost readings of load that it acknowledged`)
	}
}

func TestABenchmarkCountsWhatItsOwnRunHasSaved(t *testing.T) {
	t.Parallel()
	backlog := func(_ string, age time.Duration) bool { return age > time.Hour && age < 122*time.Minute }
	// No probe asks for the first run of a write.
	live := func(machine string, age time.Duration) bool { return age < time.Minute && machine < "n0100" }
	for name, c := range map[string]struct {
		flags   string
		forgets func(string, time.Duration) bool
	}{"paced": {"calm", backlog}, "unpaced": {"unpaced", backlog}, "live": {"calm", live}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			archive := nodetest.Start(t, 3).URLs()[0]
			e2etest.ExpectOutput(t, "sim load --to now-3h --url "+archive+smallFederation, `^saved`)
			expectFailure(t, "bench --json --rate 0 --mix over --duration 5s --warmup 0s --runs "+c.flags+
				" --url "+forgetful(t, archive, c.forgets), `sources lack readings that were acknowledged in this run`)
		})
	}
}

func TestALoadThatWasCutShortIsNotBlamedOnTheArchive(t *testing.T) {
	t.Parallel()
	url := " --url " + nodetest.Start(t, 3).URLs()[0]
	load := "sim load --hosts 2" + smallFederation + url
	e2etest.ExpectOutput(t, load+" --host 0", `^saved`)
	e2etest.ExpectOutput(t, load+" --host 1 --to now-5h", `^saved`)
	for _, command := range []string{"sim verify load", "bench single --each 1", "bench growth --count 1 --duration 1s"} {
		expectFailure(t, command+url, `which no finished load has sent`)
	}
	e2etest.ExpectOutput(t, load+" --host 1 --from now-6h --to now-20m", `^saved`)
	e2etest.ExpectOutput(t, "sim verify load"+url, `200 sources agree with the truth`)
	e2etest.ExpectOutput(t, "bench single --each 1"+url, ` wrong=0 `)
}
