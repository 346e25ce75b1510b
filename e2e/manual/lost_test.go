package manual

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

// These follow the tables of failures in docs/operations.md and docs/reference/backup.md, and docs/troubleshooting.md.

const trustDisk = "--trust-disk"

// goesOnWithoutAPeer waits until a node of three has fenced the absent one out of every shard.
func (c *cluster) goesOnWithoutAPeer(nodes ...*node) {
	c.Helper()
	for _, n := range nodes {
		c.logs(n, "an absent peer is fenced out", 48)
	}
}

func TestStartingNodesThatHaveCrashed(t *testing.T) {
	c := open(t, "operations.md", "reference/backup.md", "reference/cluster.md").found(3)
	for _, crashed := range [][]*node{c.nodes[:1], c.nodes} {
		c.write(3)
		c.crash(crashed...)
		c.start(crashed...)
		c.sound()
	}
}

func TestReplacingEachDiskInTurn(t *testing.T) {
	c := open(t, "operations.md", "reference/backup.md", "reference/cluster.md").found(3)
	for _, n := range c.nodes {
		c.crash(n)
		c.wipe(n)
		c.write(1)
		c.start(n)
		c.sound()
	}
}

func TestStartingOnASnapshot(t *testing.T) {
	c := open(t, "operations.md", "reference/backup.md", "reference/cluster.md").found(3)
	n := c.nodes[0]
	c.must(n.Signal(syscall.SIGSTOP))
	c.await("the node is frozen long enough for a copy", func() error { _, err := c.try("rm -rf snapshot; cp -a real-n1 snapshot"); return err })
	c.must(n.Signal(syscall.SIGCONT))
	c.sound()
	c.crash(n)
	c.run("rm -r real-n1; mv snapshot real-n1")
	c.start(n)
	c.wholeOn(n)
	c.sound()
	c.crash(c.nodes[1]) // so that the node's own copy counts
	c.sound()
}

func TestRemovingAMachineThatIsGoneForGood(t *testing.T) {
	c := open(t, "operations.md", "reference/backup.md", "reference/cluster.md").found(4, "--replace-after", "2s")
	stop := c.traffic()
	c.crash(c.nodes[0])
	c.shares(0, 48, 48, 48)
	c.run(c.quote("lacuna node remove") + " n1")
	c.shares(48, 48, 48)
	stop()
	c.voters()
	c.crash(c.nodes[1])
	c.sound()
}

func TestStartingANewMachineUnderTheOldName(t *testing.T) {
	c := open(t, "operations.md", "reference/backup.md", "reference/cluster.md").found(3)
	n := c.nodes[0]
	c.crash(n)
	c.wipe(n)
	c.write(1)
	n.flags["--listen"], n.flags["--peer-listen"] = c.address(), c.address()
	n.flags["--peers"] = peers(c.nodes...)
	c.start(n)
	c.sound()
	c.stop(c.nodes[1])
	c.sound()
}

func TestAddingAFourthNodeAndRemovingTheDeadOne(t *testing.T) {
	c := open(t, "operations.md", "reference/backup.md", "reference/cluster.md").found(3)
	c.crash(c.nodes[0])
	stop := c.traffic()
	n4 := c.add()
	n4.flags["--peers"] = peers(c.nodes[1], n4)
	c.start(n4)
	c.ready(n4)
	c.step("lacuna node remove NAME", "NAME", "n1")
	c.shares(48, 48, 48)
	stop()
	c.sound()
}

func TestDamagedFilesNeedNothing(t *testing.T) {
	c := open(t, "operations.md", "reference/backup.md", "reference/cluster.md").found(3)
	n, damaged := c.nodes[0], 0
	c.stop(n)
	c.must(filepath.WalkDir(n.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil || len(data) == 0 {
			return err
		}
		data[len(data)/2] ^= 0x10
		damaged++
		return os.WriteFile(path, data, 0o600)
	}))
	if damaged < 48 {
		t.Fatal("only ", damaged, " files were damaged")
	}
	c.start(n)
	c.wholeOn(n)
	c.sound()
	c.stop(c.nodes[1])
	c.sound()
}

func TestBringingBackOneOfTwoNodes(t *testing.T) {
	c := open(t, "operations.md", "reference/backup.md", "reference/cluster.md").found(3)
	c.crash(c.nodes[0])
	c.goesOnWithoutAPeer(c.nodes[1:]...)
	c.write(1)
	c.crash(c.nodes[1])
	c.unready(c.nodes[2], "")
	c.start(c.nodes[1])
	c.whole()
	c.write(1)
	c.whole()
}

func TestACrashBesideAPeerThatHasJustFallenSilent(t *testing.T) {
	c := open(t, "operations.md", "reference/backup.md", "reference/cluster.md").found(3)
	c.must(c.nodes[2].Signal(syscall.SIGSTOP))
	c.crash(c.nodes[0])
	c.start(c.nodes[0])
	c.ready(c.nodes[0])
	c.crash(c.nodes[2])
	c.sound()
}

func TestALostDiskBesideAReboot(t *testing.T) {
	c := open(t, "operations.md", "reference/backup.md", "reference/cluster.md").found(3)
	c.crash(c.nodes...)
	c.reboot(c.nodes...)
	c.wipe(c.nodes[1])
	c.start(c.nodes...)
	c.unready(c.nodes[0], "restart n2 once with "+trustDisk)
	c.unready(c.nodes[1], "restart this node once with "+trustDisk)
	c.stop(c.nodes[1])
	c.startWith(c.nodes[1], trustDisk)
	c.sound()
}

func TestARebootBesideAPeerThatHasJustFallenSilent(t *testing.T) {
	for name, remedy := range map[string]func(c *cluster){
		"the peer comes back": func(c *cluster) { c.must(c.nodes[2].Signal(syscall.SIGCONT)) },
		"the peer comes back empty": func(c *cluster) {
			c.crash(c.nodes[2])
			c.wipe(c.nodes[2])
			c.start(c.nodes[2])
			c.unready(c.nodes[2], trustDisk)
			c.stop(c.nodes[2])
			c.startWith(c.nodes[2], trustDisk)
		},
		"the disk is trusted": func(c *cluster) {
			c.stop(c.nodes[0])
			c.startWith(c.nodes[0], trustDisk)
			c.ready(c.nodes[0])
			c.crash(c.nodes[2])
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := open(t, "operations.md", "reference/backup.md", "reference/cluster.md").found(3)
			c.must(c.nodes[2].Signal(syscall.SIGSTOP))
			c.crash(c.nodes[0])
			c.reboot(c.nodes[0])
			c.start(c.nodes[0])
			c.unready(c.nodes[0], trustDisk)
			remedy(c)
			c.sound()
		})
	}
}

func TestReturningAfterAnotherNodeHasDied(t *testing.T) {
	for name, emptied := range map[string]bool{"the dead one comes back": false, "its disk is empty": true} {
		t.Run(name, func(t *testing.T) {
			c := open(t, "operations.md", "reference/backup.md", "reference/cluster.md").found(3)
			away, dead := c.nodes[0], c.nodes[1]
			c.crash(away)
			c.goesOnWithoutAPeer(c.nodes[1:]...)
			c.members("its vote is gone", func(m []client.Member) bool { return !m[0].Voter })
			c.sound()
			if c.crash(dead); emptied {
				c.wipe(dead)
			}
			c.start(away)
			c.unready(away, "n2")
			c.start(dead)
			c.sound()
		})
	}
}

func TestReturningAfterAnotherOfFourNodesHasDied(t *testing.T) {
	c := open(t, "operations.md", "reference/backup.md", "reference/cluster.md").found(4)
	away := c.nodes[0]
	c.crash(away)
	c.voters()
	c.sound()
	c.crash(c.nodes[1])
	c.start(away)
	c.sound()
}

func TestRestartingAllNodesBesideALostZone(t *testing.T) {
	for _, remedy := range []string{"the zone comes back", "a disk is trusted"} {
		t.Run(remedy, func(t *testing.T) {
			c := open(t, "operations.md", "reference/backup.md", "reference/cluster.md").plan("real", 4)
			for i, zone := range []string{"a", "a", "b", "c"} {
				c.nodes[i].flags["--zone"] = zone
			}
			c.begin()
			c.crash(c.nodes[3])
			rest := c.voters()
			c.sound()
			c.stop(rest...)
			c.reboot(rest...)
			c.start(rest...)
			c.unready(rest[0], "n4")
			if remedy == "the zone comes back" {
				c.start(c.nodes[3])
			} else {
				c.stop(rest[0])
				c.startWith(rest[0], trustDisk)
			}
			c.sound()
		})
	}
}

func TestStartingTheSecondOfThreeThatWereStoppedInTurn(t *testing.T) {
	for name, emptied := range map[string]bool{"on its own disk": false, "on an empty disk": true} {
		t.Run(name, func(t *testing.T) {
			c := open(t, "operations.md", "reference/backup.md", "reference/cluster.md").found(3)
			c.stop(c.nodes[0])
			c.sound()
			c.stop(c.nodes[1])
			c.stop(c.nodes[2])
			c.start(c.nodes[0], c.nodes[2])
			c.unready(c.nodes[0], "n2")
			if emptied {
				c.wipe(c.nodes[1])
			}
			c.start(c.nodes[1])
			c.sound()
		})
	}
}

func TestBringingBackAFormerHolder(t *testing.T) {
	for name, emptied := range map[string]bool{"on its own disk": false, "on an empty disk": true} {
		t.Run(name, func(t *testing.T) {
			c := open(t, "operations.md", "reference/backup.md", "reference/cluster.md").found(4)
			former, restarted := c.nodes[0], c.nodes[1]
			c.run("lacuna node drain --no-wait " + former.Name)
			c.members("a seat has changed hands", func(m []client.Member) bool { return m[0].Replicas < 36 })
			c.crash(former, restarted)
			c.start(restarted)
			if emptied {
				c.wipe(former)
			}
			c.start(former)
			c.sound()
		})
	}
}

// trustStoppedShards restarts with --trust-disk each node that asks for it, one at a time, until all are ready.
func (c *cluster) trustStoppedShards() {
	c.Helper()
	c.await("all nodes are ready", func() (last error) {
		for _, n := range c.nodes {
			err := c.readiness(n)
			if err == nil {
				continue
			}
			if last = err; strings.Contains(err.Error(), "stopped: ") {
				c.stop(n)
				c.startWith(n, trustDisk)
				c.await(n.Name+" goes on", func() error {
					err := c.readiness(n)
					if client.HasCode(err, client.CodeUnavailable) && !strings.Contains(err.Error(), "stopped: ") {
						return nil
					}
					return err
				})
				break
			}
		}
		return last
	})
}

func TestGoingOnAfterTwoLostDisks(t *testing.T) {
	c := open(t, "operations.md", "reference/backup.md", "reference/cluster.md").found(3)
	// The third node lacks the last rounds, which the backup has.
	c.crash(c.nodes[2])
	c.write(3)
	c.run("lacuna backup last.backup")
	c.crash(c.nodes[:2]...)
	c.wipe(c.nodes[:2]...)
	c.start(c.nodes...)
	c.unready(c.nodes[0], trustDisk)
	c.trustStoppedShards()
	c.fails(fmt.Sprint("lacuna query jobs --match '{site=\"s1\"}' --require-complete --from ", c.origin, " --to ", c.origin+8*second), "INCOMPLETE")
	c.run(c.quote("lacuna restore") + " last.backup")
	c.sound()
}

// Nodes of one zone share no shard, so the two of zone a may both lose their disks.
func TestStartingMostVotersOnEmptyDisks(t *testing.T) {
	c := open(t, "operations.md", "reference/backup.md", "reference/cluster.md").plan("real", 4)
	for i, zone := range []string{"a", "a", "b", "c"} {
		c.nodes[i].flags["--zone"] = zone
	}
	c.begin()
	c.crash(c.nodes[3])
	c.voters()
	c.start(c.nodes[3])
	c.sound()
	c.crash(c.nodes[:2]...)
	c.wipe(c.nodes[:2]...)
	c.start(c.nodes[:2]...)
	c.sound()
	c.says("lacuna machines", "extra1")
}
