package e2e

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/e2e/e2etest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/cli"
)

func TestMain(m *testing.M) { e2etest.Main(m) }

var must = e2etest.Must

// One client asks only n1, without retrying, while n2 and n3 are restarted, killed and frozen in turn.
func TestNoRequestIsRefusedWhileOtherNodesComeAndGo(t *testing.T) {
	c := e2etest.StartProcesses(t)
	once, err := client.New(client.Config{URLs: c.URLs()[:1], Patience: -1})
	must(t, err)
	defer once.Close()
	_, err = once.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{
		{Name: "m1", Site: "ayr", Start: new(minute(0)), Streams: map[string]client.Stream{"jobs": {Period: client.Minute}}},
	}})
	must(t, err)

	var saved atomic.Int64
	var finished atomic.Bool
	var traffic sync.WaitGroup
	defer traffic.Wait()
	defer finished.Store(true)
	traffic.Go(func() {
		for k := int64(1); !finished.Load(); k++ {
			result, err := once.Write(t.Context(), &client.Write{Runs: []client.Run{{Machine: "m1", Metric: "jobs", Seq: k, Time: minute(k - 1), Values: []float64{1}}}})
			if err != nil || result.Saved != 1 {
				t.Errorf("write %d: %+v, %v", k, result, err)
				return
			}
			if a, err := once.Query(t.Context(), client.Query{Over: "avg", Metric: "jobs", From: minute(0), To: minute(k)}); err != nil || a.Stored != k {
				t.Errorf("query after write %d: %+v, %v", k, a, err)
				return
			}
			saved.Store(k)
		}
	})
	carryOn := func() {
		target := saved.Load() + 20
		waittest.Eventually(t, "more writes", func() bool { return saved.Load() >= target || t.Failed() })
	}
	for _, n := range c.Nodes[1:] {
		for _, end := range []func(){func() { must(t, n.Stop()) }, n.Kill} {
			carryOn()
			end()
			carryOn()
			must(t, n.Restart())
			must(t, n.WaitReady(t.Context()))
		}
		must(t, n.Signal(syscall.SIGSTOP))
		carryOn()
		must(t, n.Signal(syscall.SIGCONT))
	}
}

func TestOversizedBodiesAreRefused(t *testing.T) {
	c := e2etest.StartProcesses(t)
	huge := bytes.Repeat([]byte(" "), 64<<20+1)
	var packed bytes.Buffer
	zip := gzip.NewWriter(&packed)
	_, err := zip.Write(huge)
	must(t, err)
	must(t, zip.Close())
	for _, path := range []string{"/v1/write", "/v1/machines"} {
		for name, body := range map[string]io.Reader{
			"declared": bytes.NewReader(huge), "streamed": io.MultiReader(bytes.NewReader(huge)), "gzip": bytes.NewReader(packed.Bytes()),
		} {
			req, err := http.NewRequest(http.MethodPost, c.Nodes[0].URL+path, body)
			must(t, err)
			if name == "gzip" {
				req.Header.Set("Content-Encoding", name)
			}
			resp, err := http.DefaultClient.Do(req)
			must(t, err)
			reply, _ := io.ReadAll(resp.Body)
			resp.Body.Close()
			if resp.StatusCode != http.StatusRequestEntityTooLarge || !bytes.Contains(reply, []byte("64 MiB")) {
				t.Errorf("%s, %s: status %d: %s", path, name, resp.StatusCode, reply)
			}
		}
	}
}

func TestServeRefusesAnUnsafeStart(t *testing.T) {
	c := e2etest.StartProcesses(t)
	c.Nodes[1].Kill()
	for want, flags := range map[string][]string{
		"another process is using the data folder": {"--data", c.Nodes[0].Dir},
		`"?n2"?`:                            {"--data", c.Nodes[1].Dir},
		"--listen 0.0.0.0:0 .* credentials": {"--listen", "0.0.0.0:0"},
		"--peer-listen :0 .* credentials":   {"--peer-listen", ":0"},
		"address already in use":            {"--listen", strings.TrimPrefix(c.Nodes[0].URL, "http://")},
		"is not NAME=HOST:PORT":             {"--peers", "n9"},
		"write a duration .* forever":       {"--retention", "90"},
	} {
		args := slices.Clone(c.Nodes[0].Command[1:])
		free := []string{"--data", t.TempDir(), "--listen", "127.0.0.1:0", "--peer-listen", "127.0.0.1:0"}
		for flag := range slices.Chunk(append(free, flags...), 2) {
			args[slices.Index(args, flag[0])+1] = flag[1]
		}
		var out strings.Builder
		if code := cli.Main(t.Context(), args, &cli.Console{Out: &out, Err: &out}); code == 0 || !regexp.MustCompile(want).MatchString(out.String()) {
			t.Errorf("%v: exit code %d: %s", flags, code, &out)
		}
	}
}

func TestUpOutlivesANodeAndLeavesNoOrphans(t *testing.T) {
	up := exec.Command(os.Args[0], "up", "--data", t.TempDir(), "--port", strconv.Itoa(e2etest.FreePorts(t, 6)))
	pipe, err := up.StdoutPipe()
	must(t, err)
	up.Stderr = up.Stdout
	must(t, up.Start())
	defer func() { _, _ = up.Process.Kill(), up.Wait() }()
	lines := bufio.NewScanner(pipe)
	expect := func(pattern string) []string {
		for lines.Scan() {
			t.Log(lines.Text())
			if found := regexp.MustCompile(pattern).FindStringSubmatch(lines.Text()); found != nil {
				return found
			}
		}
		t.Fatal("up never printed " + pattern)
		return nil
	}
	var nodes [3][]string
	for i := range nodes {
		nodes[i] = expect(`is ready at http://(\S+) \(process (\d+)\)`)
	}
	must(t, syscall.Kill(int(number(nodes[0][2])), syscall.SIGKILL))
	expect("n1 has exited.*The others carry on")
	var out strings.Builder
	if cli.Main(t.Context(), []string{"machines", "--url", "http://" + nodes[1][1]}, &cli.Console{Out: &out, Err: &out}) != 0 {
		t.Error(&out)
	}

	must(t, up.Process.Kill())
	for _, n := range nodes[1:] {
		waittest.Eventually(t, "the nodes stop", func() bool {
			state, err := (&process.Process{Pid: int32(number(n[2]))}).Status()
			return err != nil || slices.Contains(state, process.Zombie)
		})
	}
}
