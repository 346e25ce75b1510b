package localcluster

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// stopTimeout is how long a node has to stop cleanly before it is killed.
const stopTimeout = 60 * time.Second

// Node is one node of a local cluster, running or not.
type Node struct {
	Name, URL string
	// Dir is the data folder, and Log the file that takes the node's output.
	Dir, Log string
	// Command is the command line that starts the node.
	Command []string

	life      atomic.Pointer[life]
	transport http.RoundTripper
}

// Secure has the node use a folder of credentials from its next start on. trust must accept those.
func (n *Node) Secure(credentials string, trust *tls.Config) {
	n.Command = append(n.Command, "--credentials", credentials)
	n.URL, n.transport = "https"+strings.TrimPrefix(n.URL, "http"), &http.Transport{TLSClientConfig: trust}
}

// life is one run of a node's process.
type life struct {
	process *os.Process
	exited  chan struct{}
	err     error // set before exited is closed
}

// Restart starts the node, after killing it if it still runs.
func (n *Node) Restart() error {
	if n.life.Load() != nil {
		n.Kill()
	}
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(n.Command[0], n.Command[1:]...)
	cmd.Env = append(os.Environ(), "LACUNA_STOP_WITH_STDIN=true")
	cmd.Stdout, cmd.Stderr = log, log
	// In a group of its own, the node does not get the terminal's Ctrl-C on top of our SIGTERM.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if _, err := cmd.StdinPipe(); err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("starting %s: %w", n.Name, err)
	}
	l := &life{process: cmd.Process, exited: make(chan struct{})}
	n.life.Store(l)
	go func() {
		l.err = cmd.Wait()
		close(l.exited)
	}()
	return nil
}

// PID returns the process id of the node's latest run.
func (n *Node) PID() int { return n.life.Load().process.Pid }

// Signal sends a signal to the node: SIGSTOP freezes it, and SIGCONT wakes it.
func (n *Node) Signal(s os.Signal) error { return n.life.Load().process.Signal(s) }

// Exited is closed when the node's latest run has ended.
func (n *Node) Exited() <-chan struct{} { return n.life.Load().exited }

// Wait waits for the node's latest run to end, and returns nil if it ended cleanly.
func (n *Node) Wait() error {
	l := n.life.Load()
	<-l.exited
	return l.err
}

// Kill ends the node as a crash would, and waits until it is gone.
func (n *Node) Kill() {
	_ = n.Signal(syscall.SIGKILL) // fails only if the node is gone already
	<-n.Exited()
}

// Stop asks the node to stop, unless it is gone already, and waits for it.
func (n *Node) Stop() error {
	if errors.Is(n.Signal(syscall.SIGTERM), os.ErrProcessDone) {
		return nil
	}
	_ = n.Signal(syscall.SIGCONT) // in case it is frozen
	defer time.AfterFunc(stopTimeout, n.Kill).Stop()
	if err := n.Wait(); err != nil {
		return fmt.Errorf("%s did not stop cleanly (%w); see %s", n.Name, err, n.Log)
	}
	return nil
}

// WaitReady waits until the node says that it is ready.
func (n *Node) WaitReady(ctx context.Context) error {
	reason := errors.New("it has not answered")
	for {
		err := n.ready(ctx)
		if err == nil {
			return nil
		}
		if ctx.Err() == nil {
			reason = err
		}
		select {
		case <-n.Exited():
			return fmt.Errorf("%s has exited; %s ends with: %s", n.Name, n.Log, n.lastLogLine())
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (%w): %w", n.Name, context.Cause(ctx), reason)
		case <-time.After(20 * time.Millisecond):
		}
	}
}

func (n *Node) ready(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL+"/v1/ready", nil)
	if err != nil {
		return err
	}
	resp, err := (&http.Client{Transport: n.transport}).Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if resp.StatusCode != http.StatusOK {
		return errors.New(string(bytes.TrimSpace(body)))
	}
	return err
}

func (n *Node) lastLogLine() string {
	log, err := os.ReadFile(n.Log)
	if err != nil {
		return err.Error()
	}
	log = bytes.TrimSpace(log)
	return string(log[bytes.LastIndexByte(log, '\n')+1:])
}
