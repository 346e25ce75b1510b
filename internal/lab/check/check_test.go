package check_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/drive"
	"github.com/lacuna-archive/lacuna/internal/lab/check/judge"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/wire"
)

const day = 24 * time.Hour

// countingBuffer tells how many bytes of the record have been written so far.
type countingBuffer struct {
	buffer  bytes.Buffer
	written atomic.Int64
}

func (b *countingBuffer) Write(p []byte) (int, error) {
	b.written.Add(int64(len(p)))
	return b.buffer.Write(p)
}

func TestPromisesHoldThroughFaults(t *testing.T) {
	cluster := nodetest.Start(t, 3, func(c *node.Config) { c.Retention = 6 * day })
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var out countingBuffer
	done := make(chan error, 1)
	go func() {
		done <- drive.Run(ctx, drive.Config{Client: client.Config{URLs: cluster.URLs()}, Names: []string{"n1", "n2", "n3"},
			Sites: 24, Rate: 150, Settle: time.Minute}, &out)
	}()
	var faults []judge.Fault
	// phase notes a fault, makes it, and lasts until the record has grown.
	phase := func(name string, do func(), down ...string) {
		faults = append(faults, judge.Fault{At: time.Now(), Name: name, Out: down})
		do()
		for before := out.written.Load(); out.written.Load() == before; {
			select {
			case err := <-done:
				t.Fatalf("the run ended: %v", err)
			case <-time.After(10 * time.Millisecond):
			}
		}
	}
	phase("calm", func() {})
	phase("shorter_retention", func() {
		if err := cluster.Client().SetRetention(ctx, wire.RetentionChange{Retention: "5d", Confirm: true}); err != nil {
			t.Fatal(err)
		}
	})
	for i, name := range []string{"n1", "n2", "n3"} {
		phase("restart", func() { cluster.Stop(i); cluster.Start(i); cluster.WaitReady() }, name)
	}
	phase("wipe", func() { cluster.Wipe(0) }, "n1")
	phase("rebuild", func() { cluster.Start(0); cluster.WaitReady() }, "n1")
	phase("isolate", func() { cluster.Isolate(1) }, "n2")
	phase("two_out", func() { cluster.Stop(2) }, "n2", "n3")
	phase("heal", func() { cluster.Heal(); cluster.Start(2); cluster.WaitReady() }, "n2", "n3")
	stop()
	if err := <-done; err != nil {
		t.Fatal(err)
	}

	events, err := record.Read(&out.buffer)
	if err != nil {
		t.Fatal(err)
	}
	verdict := judge.Judge(events, faults, 5*day)
	if len(verdict.Violations) > 0 {
		t.Fatalf("\n%s", verdict.Text(5))
	}
	if verdict.Exercised[judge.Retention]["moves of the horizon"] == 0 ||
		verdict.Exercised[judge.Honest]["cells against the true level"] == 0 {
		t.Errorf("expiry or levels were not tested:\n%s", verdict.Text(0))
	}
	for _, p := range judge.Promises {
		if len(verdict.Exercised[p]) == 0 && p != judge.Restores {
			t.Errorf("%s was not tested", p)
		}
	}
}
