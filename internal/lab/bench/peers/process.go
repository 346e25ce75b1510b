package peers

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/lab/bench"
)

// patience is how long a server has to start or to stop.
const patience = 5 * time.Minute

// IsAddress tells the address of a running server from the name of a program.
func IsAddress(target string) bool { return strings.Contains(target, "://") }

// copiesOf returns Peer.copies for a store that keeps one copy.
func copiesOf(target string) int {
	if IsAddress(target) {
		return 0
	}
	return 1
}

// freeAddress returns a loopback address with that port, or any port if it is 0,
// having made sure that no other server would be measured by mistake.
func freeAddress(port int) (*net.TCPAddr, error) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
	if err != nil {
		return nil, fmt.Errorf("%w; choose another --port", err)
	}
	return l.Addr().(*net.TCPAddr), l.Close()
}

func (s setting) command(ctx context.Context, args ...string) *exec.Cmd {
	args = append(s.cpus.Wrap(), args...)
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = patience
	return cmd
}

// servers are the processes of one store. There are none if it runs elsewhere.
type servers struct {
	pids  []int
	stops []func()
}

// start runs a server, with its log beside its folder, until the URL ready answers.
func (v *servers) start(ctx context.Context, s setting, ready string, args ...string) error {
	log, err := os.OpenFile(s.dir+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	life, end := context.WithCancel(ctx)
	cmd := s.command(life, args...)
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		end()
		return err
	}
	exited := make(chan struct{})
	go func() {
		_ = cmd.Wait() // after SIGTERM the status says nothing; before it, the log does
		end()
		close(exited)
	}()
	v.pids, v.stops = append(v.pids, cmd.Process.Pid), append(v.stops, func() { end(); <-exited })

	starting, cancel := context.WithTimeout(life, patience)
	defer cancel()
	for sleep.For(starting, 100*time.Millisecond) == nil {
		if _, err := fetch(starting, http.MethodGet, ready, nil, nil); err == nil {
			return nil
		}
	}
	written, err := os.ReadFile(log.Name())
	return errors.Join(fmt.Errorf("%s did not start; its log ends with: %s", filepath.Base(args[0]), written[max(0, len(written)-600):]), err, v.close())
}

func (v *servers) processes() []int { return v.pids }

func (v *servers) quiet(ctx context.Context) error {
	if len(v.pids) == 0 {
		return nil
	}
	return bench.WaitQuiet(ctx, v.pids...)
}

func (v *servers) close() error {
	for _, stop := range v.stops {
		stop()
	}
	return nil
}

// Answers are not compressed: on loopback that would only cost the peers time.
var web = func() *http.Client {
	transport := client.NewTransport(nil)
	transport.DisableCompression = true
	return &http.Client{Transport: transport}
}()

// fetch makes a request and reads the whole of a successful reply.
func fetch(ctx context.Context, method, url string, header http.Header, body []byte) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if header != nil {
		req.Header = header
	}
	resp, err := web.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode/100 != 2 {
		err = fmt.Errorf("%s from %s: %.500s", resp.Status, req.URL.Host, reply)
	}
	return reply, err
}
