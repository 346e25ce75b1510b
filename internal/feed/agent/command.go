package agent

import (
	"context"
	"fmt"
	"math"
	"os/exec"
	"strconv"
	"syscall"

	"github.com/lacuna-archive/lacuna/client"
)

// Command returns a collector that runs a bash command, which must succeed and print one number.
// A pipeline fails if any part of it does: otherwise "squeue | wc -l" would turn a failure into 0.
func Command(metric, command string, most *client.Float) Collector {
	return Collector{Metric: metric, Limits: upTo(most), Read: func(ctx context.Context) (float64, error) {
		out, err := run(ctx, command, headSize)
		if err != nil {
			return 0, err
		}
		value, err := strconv.ParseFloat(out.text(), 64)
		if err != nil || len(out.bytes) == headSize || value < 0 || math.IsNaN(value) || math.IsInf(value, 0) {
			return 0, fmt.Errorf("the command printed %.60q, and must print one number that is not negative", out.text())
		}
		return value, nil
	}}
}

// Output returns all that a bash command prints, if it succeeds as for [Command].
func Output(ctx context.Context, command string) (string, error) {
	const most = 64 << 20
	out, err := run(ctx, command, most)
	if len(out.bytes) == most {
		return "", fmt.Errorf("the command printed over %d MiB", most>>20)
	}
	return out.text(), err
}

func run(ctx context.Context, command string, most int) (head, error) {
	commands.RLock()
	defer commands.RUnlock()
	cmd := exec.CommandContext(ctx, "bash", "-o", "pipefail", "-c", command)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	return outputOf(ctx, cmd, most)
}
