package agent

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
	"github.com/shirou/gopsutil/v4/load"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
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
	// Capacity, if set, returns the most that the last reading could have been, or nil before the first.
	Capacity func() *client.Float

	target *spool.Target
	// isRemote says that it may go on while the machine is off.
	isRemote bool
}

// upTo returns the limits of a metric that cannot be negative.
func upTo(most *client.Float) spool.Limits { return spool.Limits{Min: new(client.Float(0)), Max: most} }

// gauge returns the collector of the free part of something that may grow.
func gauge(metric string, measure func(context.Context) (free, capacity float64, err error)) Collector {
	var last atomic.Pointer[client.Float]
	read := func(ctx context.Context) (float64, error) {
		free, capacity, err := measure(ctx)
		if err == nil {
			last.Store(new(client.Float(capacity)))
		}
		return free, err
	}
	limits := upTo(nil)
	limits.Measured = true
	return Collector{Metric: metric, Limits: limits, Read: read, Capacity: last.Load}
}

// Processors returns the collectors of free CPUs and of load.
func Processors(ctx context.Context, period time.Duration) ([]Collector, error) {
	online, err := cpuTimes(ctx)
	if err != nil {
		return nil, fmt.Errorf("counting the CPUs: %w", err)
	}
	free := gauge(FreeCPUs, func(ctx context.Context) (float64, float64, error) {
		before, err := cpuTimes(ctx)
		if err != nil {
			return 0, 0, err
		}
		if err := sleep.For(ctx, min(time.Second, period/4)); err != nil {
			return 0, 0, err
		}
		after, err := cpuTimes(ctx)
		if err != nil {
			return 0, 0, err
		}
		idle, err := idleCPUs(before, after)
		return idle, float64(len(after)), err
	})
	free.Limits.Max = new(client.Float(len(online)))
	return []Collector{free, {Metric: Load, Limits: upTo(nil), Read: func(ctx context.Context) (float64, error) {
		average, err := load.AvgWithContext(ctx)
		if err != nil {
			return 0, err
		}
		return average.Load1, nil
	}}}, nil
}

// cpuTimes returns the times of each CPU that is online.
func cpuTimes(ctx context.Context) ([]cpu.TimesStat, error) {
	times, err := cpu.TimesWithContext(ctx, true)
	if err == nil && len(times) == 0 {
		err = errors.New("the system reports no CPU times")
	}
	return times, err
}

// idleCPUs returns how many CPUs' worth of time went unused between two counts.
func idleCPUs(before, after []cpu.TimesStat) (float64, error) {
	if !slices.EqualFunc(before, after, func(a, b cpu.TimesStat) bool { return a.CPU == b.CPU }) {
		return 0, errors.New("CPUs went online or offline during the reading")
	}
	sum := func(times []cpu.TimesStat) (idle, busy float64) {
		for _, t := range times { // the time of guests is part of User and Nice
			idle, busy = idle+t.Idle+t.Iowait, busy+t.User+t.Nice+t.System+t.Irq+t.Softirq+t.Steal
		}
		return idle, busy
	}
	idleBefore, busyBefore := sum(before)
	idleAfter, busyAfter := sum(after)
	idle, busy := max(idleAfter-idleBefore, 0), max(busyAfter-busyBefore, 0)
	if idle+busy == 0 {
		return 0, errors.New("the system's CPU times stand still")
	}
	return hundredths(float64(len(after)) * idle / (idle + busy)), nil
}

// hundredths drops digits that mean nothing and would not compress.
func hundredths(v float64) float64 { return math.Round(v*100) / 100 }
