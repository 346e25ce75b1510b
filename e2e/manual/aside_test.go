package manual

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

func TestTakingReadingsFromAFolderThatWasSetAside(t *testing.T) {
	for name, founders := range map[string]int{"of a founder": 4, "of a node that joined": 3} {
		t.Run(name, func(t *testing.T) {
			c := open(t, "operations.md", "reference/backup.md", "reference/cluster.md").found(founders)
			if founders == 3 {
				c.start(c.add("--peers", peers(c.nodes...)))
				c.shares(36, 36, 36, 36)
			}
			c.run("lacuna backup last.backup")
			odd, held := c.fork()

			c.stop(odd)
			c.run("mv " + odd.Dir + " aside")
			c.start(odd)
			c.trustStoppedShards()
			c.run("lacuna restore last.backup")
			c.sound()

			c.stop(c.nodes...)
			side := c.plan("side", 4)
			for i, n := range side.nodes {
				n.flags["--peer-listen"], n.flags["--peers"] = c.nodes[i].flags["--peer-listen"], c.nodes[i].flags["--peers"]
				if n.Name == odd.Name {
					c.run("cp -a aside " + n.Dir)
				}
			}
			side.start(side.nodes...)
			side.trustStoppedShards()
			c.run(c.quote("lacuna backup") + " aside.backup")
			side.stop(side.nodes...)
			c.start(c.nodes...)
			c.run(c.quote("lacuna restore") + " aside.backup")
			c.sound()

			// What only the two lost disks had is a hole.
			archive := c.client(patience, c.nodes...)
			defer archive.Close()
			stored, err := archive.Readings(t.Context(), client.Selection{Metric: "forked", From: c.origin, To: c.origin + 3*second})
			c.must(err)
			whole := 0
			for _, s := range stored.Sources {
				if len(s.Runs) == 1 && slices.Equal(s.Runs[0].Values, []float64{1, 2, 3}) {
					whole++
				} else if len(s.Runs) > 0 || len(s.Tails) == 0 {
					t.Errorf("%s has %+v", s.Machine, s)
				}
			}
			if len(stored.Sources) != machines || whole < held {
				t.Errorf("%d of %d machines have their readings back, and the folder held %d", whole, len(stored.Sources), held)
			}
		})
	}
}

// fork has two voters lose a declaration that the third never had. The fourth node has it, and the readings of at least so many of its machines.
func (c *cluster) fork() (odd *node, held int) {
	voters := c.voters()
	odd = c.others(voters...)[0]
	c.crash(voters[2])
	var declared []client.Machine
	var readings client.Write
	streams := map[string]client.Stream{"forked": {Period: client.Second}}
	for i := range machines {
		name := fmt.Sprint("f", i)
		declared = append(declared, client.Machine{Name: name, Site: name, Start: &c.origin, Streams: streams})
		readings.Runs = append(readings.Runs, client.Run{Machine: name, Metric: "forked", Seq: 1, Time: c.origin, Values: []float64{1, 2, 3}})
	}
	c.declareMachines(declared...)
	archive := c.client(patience, odd)
	defer archive.Close()
	result, err := archive.Write(c.Context(), &readings)
	c.must(err)
	c.must(result.Err())
	c.stop(odd)
	c.crash(voters[:2]...)
	c.wipe(voters[:2]...)
	c.reboot(voters[:2]...)
	c.start(voters...)
	c.leaderOf(voters)
	// A declaration gives the voters' history a revision of its own, even if it cannot be acknowledged.
	impatient := c.client(-1, voters...)
	defer impatient.Close()
	later := client.Machine{Name: "later", Site: "s0", Streams: map[string]client.Stream{"other": {Period: client.Minute}}}
	ctx, cancel := context.WithTimeout(c.Context(), 5*time.Second)
	defer cancel()
	_, _ = impatient.Declare(ctx, client.Declaration{Machines: []client.Machine{later}})
	c.start(odd)
	c.unready(odd, "forked")
	// The node is one of the two running replicas of half the shards, and may lag on others.
	return odd, machines / 3
}
