package agent

import (
	"context"
	"fmt"
	"math"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

// Command returns a collector that runs a bash command, which must succeed and print one number.
// A pipeline fails if any part of it does: otherwise "squeue | wc -l" would turn a failure into 0.
func Command(metric, command string, most *client.Float) Collector {
	return Collector{Metric: metric, Limits: upTo(most), Read: func(ctx context.Context) (float64, error) {
		commands.RLock()
		defer commands.RUnlock()
		var out, complaint head
		cmd := exec.CommandContext(ctx, "bash", "-o", "pipefail", "-c", command)
		cmd.Stdout, cmd.Stderr = &out, &complaint
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
		cmd.WaitDelay = time.Second
		if err := cmd.Run(); err != nil {
			return 0, fmt.Errorf("%w: %s", err, complaint.text())
		}
		value, err := strconv.ParseFloat(out.text(), 64)
		if err != nil || len(out) == headSize || value < 0 || math.IsNaN(value) || math.IsInf(value, 0) {
			return 0, fmt.Errorf("the command printed %.60q, and must print one number that is not negative", out.text())
		}
		return value, nil
	}}
}

// head keeps the beginning of a command's output.
type head []byte

const headSize = 512

func (h *head) Write(b []byte) (int, error) {
	*h = append(*h, b[:min(len(b), headSize-len(*h))]...)
	return len(b), nil
}

func (h head) text() string { return strings.TrimSpace(string(h)) }
