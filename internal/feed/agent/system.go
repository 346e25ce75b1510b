package agent

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
	"github.com/shirou/gopsutil/v4/disk"
	"github.com/shirou/gopsutil/v4/load"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// The metrics that an agent publishes.
const (
	FreeCPUs    = "free_cpus"
	DiskFree    = "disk_free"
	Load        = "load"
	RunningJobs = "running_jobs"
	QueueLength = "queue_length"
)

// Collector measures one metric.
type Collector struct {
	Metric string
	Limits spool.Limits
	Read   func(context.Context) (float64, error)
}

// upTo returns the limits of a metric that cannot be negative.
func upTo(most *client.Float) spool.Limits { return spool.Limits{Min: new(client.Float(0)), Max: most} }

// System returns the collectors of free CPUs, of load, and of free space on the file system that
// holds path.
func System(ctx context.Context, path string, period time.Duration) ([]Collector, error) {
	cpus, err := cpu.CountsWithContext(ctx, true)
	if err != nil {
		return nil, fmt.Errorf("counting the CPUs: %w", err)
	}
	space, err := disk.UsageWithContext(ctx, path)
	if err != nil {
		return nil, fmt.Errorf("--disk %s: %w: name a folder on the file system to watch", path, err)
	}
	return []Collector{
		{FreeCPUs, upTo(new(client.Float(cpus))), func(ctx context.Context) (float64, error) {
			return idleCPUs(ctx, cpus, min(time.Second, period/4))
		}},
		{DiskFree, upTo(new(client.Float(space.Total))), func(ctx context.Context) (float64, error) {
			space, err := disk.UsageWithContext(ctx, path)
			if err != nil {
				return 0, err
			}
			return float64(space.Free), nil
		}},
		{Load, upTo(nil), func(ctx context.Context) (float64, error) {
			average, err := load.AvgWithContext(ctx)
			if err != nil {
				return 0, err
			}
			return average.Load1, nil
		}},
	}, nil
}

// idleCPUs returns how many CPUs' worth of time goes unused during a while.
func idleCPUs(ctx context.Context, cpus int, while time.Duration) (float64, error) {
	busy, err := cpu.PercentWithContext(ctx, while, false)
	if err != nil {
		return 0, err
	}
	if len(busy) != 1 {
		return 0, errors.New("the system reports no CPU times")
	}
	return hundredths(float64(cpus) * (1 - busy[0]/100)), nil
}

// hundredths drops digits that mean nothing and would not compress.
func hundredths(v float64) float64 { return math.Round(v*100) / 100 }
