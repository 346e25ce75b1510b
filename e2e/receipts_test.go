package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/marker"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/wire"
)

// receipted is a cluster of three, and a producer that speaks plain HTTP.
type receipted struct {
	*testing.T
	*nodetest.Cluster
}

func startReceipted(t *testing.T) receipted {
	c := receipted{t, nodetest.Start(t, 3)}
	c.declare("early")
	return c
}

func (c receipted) post(node int, path, body string, receipt wire.Receipt) (status int, reply string, got wire.Receipt) {
	c.Helper()
	r, err := http.NewRequestWithContext(c.Context(), http.MethodPost, c.URL(node)+path, strings.NewReader(body))
	must(c.T, err)
	r.Header.Set(wire.ReceiptHeader, string(receipt))
	if r.Close = true; body == "" {
		r.Method = http.MethodGet
	}
	response, err := http.DefaultClient.Do(r)
	must(c.T, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(c.T, err)
	return response.StatusCode, string(text), wire.Receipt(response.Header.Get(wire.ReceiptHeader))
}

// insist repeats a request until it is acknowledged with a receipt.
func (c receipted) insist(node int, path, body string, receipt wire.Receipt) (got wire.Receipt) {
	c.Helper()
	waittest.Eventually(c.T, path+" is acknowledged with a receipt", func() bool {
		var status int
		status, _, got = c.post(node, path, body, receipt)
		return status == http.StatusOK && got != ""
	})
	return got
}

func (c receipted) declare(machine string) wire.Receipt {
	c.Helper()
	return c.insist(0, "/v1/machines", fmt.Sprintf(
		`{"backdate": true, "machines": [{"name": %q, "site": "ayr", "start": %d, "streams": {"jobs": {"period": "1m"}}}]}`, machine, origin), "")
}

var (
	earlyReading = fmt.Sprintf(`{"runs": [{"machine": "early", "metric": "jobs", "seq": 1, "time": %d, "values": [1]}]}`, origin)
	firstMinute  = fmt.Sprintf("/v1/query?metric=jobs&from=%d&to=%d", origin, minute(1))
)

func (c receipted) write(node int, receipt wire.Receipt) wire.Receipt {
	c.Helper()
	return c.insist(node, "/v1/write", earlyReading, receipt)
}

// copyStopped stops all nodes, and copies their folders.
func (c receipted) copyStopped() (copies []string) {
	for i := range 3 {
		c.Stop(i)
	}
	for i := range 3 {
		copies = append(copies, filepath.Join(c.TempDir(), "data"))
		must(c.T, os.CopyFS(copies[i], os.DirFS(c.Config(i).Dir)))
	}
	return copies
}

// copyFolders is copyStopped for a cluster that goes on.
func (c receipted) copyFolders() []string {
	copies := c.copyStopped()
	for i := range 3 {
		c.Start(i)
	}
	c.WaitReady()
	return copies
}

// startOn puts copies of some folders in the place of the nodes' own. Like snapshots of one instant, they do not show their age.
func (c receipted) startOn(folders []string, reboot bool) {
	for i, folder := range folders {
		if c.Wipe(i); reboot {
			c.Reboot(i)
		}
		must(c.T, os.CopyFS(c.Config(i).Dir, os.DirFS(folder)))
		must(c.T, os.RemoveAll(filepath.Join(c.Config(i).Dir, "inventory", "progress")))
	}
	for i := range 3 {
		c.Start(i)
	}
}

func (c receipted) mustBeStopped(node int) {
	c.Helper()
	waittest.Eventually(c.T, "the node names the mend", func() bool {
		_, reply, _ := c.post(node, "/v1/ready", "", "")
		return strings.Contains(reply, "stopped: ") && strings.Contains(reply, "--trust-disk")
	})
	if status, reply, _ := c.post(node, firstMinute, "", ""); status != http.StatusServiceUnavailable || !strings.Contains(reply, "--trust-disk") {
		c.Errorf("node %d answers %d: %s", node, status, reply)
	}
}

func (c receipted) mustAnswer(sources int) {
	c.Helper()
	for i := range 3 {
		waittest.Eventually(c.T, "the node answers for every machine", func() bool {
			status, reply, _ := c.post(i, firstMinute, "", "")
			return status == http.StatusOK && strings.Contains(reply, fmt.Sprintf(`"stored":1,"missing":%d`, sources-1))
		})
	}
}

func (c receipted) restartTrusted(node int) {
	c.Stop(node)
	c.Config(node).TrustDisk = true
	c.Start(node)
}

func TestOldFoldersDoNotServeInTheSameBoot(t *testing.T) {
	t.Parallel()
	c := startReceipted(t)
	c.write(0, "")
	old := c.copyFolders()
	c.declare("late")
	c.startOn(old, false)
	c.mustBeStopped(0)
	for i := range 3 {
		c.restartTrusted(i)
	}
	c.mustAnswer(1)
}

func TestAReceiptStopsRebootedNodesOnOldFolders(t *testing.T) {
	t.Parallel()
	for _, mend := range []string{"the latest folders", "the operator's word"} {
		t.Run(mend, func(t *testing.T) {
			t.Parallel()
			c := startReceipted(t)
			c.write(0, "")
			old := c.copyFolders()
			receipt := c.declare("late")
			waittest.Eventually(t, "another node gives that receipt for a write", func() bool {
				return c.write(2, "").Revision() >= receipt.Revision()
			})
			latest := c.copyFolders()
			c.startOn(old, true)
			c.WaitReady()
			c.declare("forked") // so that the number of the revision is in use

			if status, reply, _ := c.post(1, "/v1/write", earlyReading, receipt); status != http.StatusServiceUnavailable {
				t.Fatalf("the write got %d: %s", status, reply)
			}
			for i := range 3 {
				c.mustBeStopped(i)
			}
			c.startOn(c.copyStopped(), true)
			c.mustBeStopped(2)

			if mend == "the latest folders" {
				c.startOn(latest, true)
			} else {
				c.restartTrusted(0)
			}
			c.mustAnswer(2)
			if got := c.write(1, receipt); (got.Series() == receipt.Series()) != (mend == "the latest folders") {
				t.Errorf("the receipt %s follows %s", got, receipt)
			}
		})
	}
}

func TestOnlyTheClustersOwnReceiptsCount(t *testing.T) {
	t.Parallel()
	c, other := startReceipted(t), startReceipted(t)
	var foreign wire.Receipt
	for i := range 5 {
		foreign = other.declare(fmt.Sprint("m", i))
	}
	own := c.write(0, "")
	raised := strings.Replace(string(own), fmt.Sprintf(".%d.", own.Revision()), ".999.", 1)
	disguised := own.Series() + strings.TrimPrefix(string(foreign), foreign.Series())
	for _, text := range []string{string(foreign), raised, disguised, "", ".", "a.b.c.d.e", "é %s", string(own[:len(own)-1]), strings.Repeat("9.", 2000)} {
		if status, reply, got := c.post(0, "/v1/write", earlyReading, wire.Receipt(text)); status != http.StatusOK || got.Series() != own.Series() {
			t.Errorf("%.80q gets %d and %q: %s", text, status, got, reply)
		}
	}
	c.mustAnswer(1)
}

func TestAReceiptFromARehearsalStopsNobody(t *testing.T) {
	t.Parallel()
	c := startReceipted(t)
	c.write(0, "")
	copies := c.copyFolders()
	rehearsal := receipted{t, nodetest.Start(t, 3)}
	rehearsal.startOn(copies, true)
	rehearsal.WaitReady()
	receipt := rehearsal.declare("tried")
	unbroken := func(r wire.Receipt) string { return strings.Split(string(r), ".")[3] }
	for i := range 3 { // one at a time, so the cluster has run throughout
		c.Reboot(i)
		c.Start(i)
		c.WaitReady()
		waittest.Eventually(t, "the node has heard how long its peers have run", func() bool {
			return unbroken(c.write(i, "")) < unbroken(receipt)
		})
	}
	if status, reply, got := c.post(0, "/v1/write", earlyReading, receipt); status != http.StatusOK || got.Series() != receipt.Series() {
		t.Errorf("the write gets %d and %q: %s", status, got, reply)
	}
	c.mustAnswer(1)
}

func TestAWipedFolderBesideARebootedOldOneWaitsForTheLatest(t *testing.T) {
	t.Parallel()
	c := startReceipted(t)
	c.write(0, "")
	old := c.copyStopped()
	c.Start(0) // and not the third, so that it knows of no later life
	c.Start(1)
	c.declare("late")
	latest := c.copyStopped()
	empty := t.TempDir()
	c.startOn([]string{old[0], empty, latest[2]}, true)
	waittest.Eventually(t, "the empty node names the mend", func() bool {
		_, reply, _ := c.post(1, "/v1/ready", "", "")
		return strings.Contains(reply, "nothing proves") && strings.Contains(reply, "restart this node once with --trust-disk")
	})
	if status, reply, _ := c.post(0, firstMinute, "", ""); status != http.StatusServiceUnavailable {
		t.Fatalf("the old node answers %d: %s", status, reply)
	}
	stopped := c.copyStopped()
	c.Config(1).TrustDisk = true
	c.startOn([]string{latest[0], stopped[1], stopped[2]}, true)
	c.mustAnswer(2)
}

// The old folders have the latest inventory, and lack only a reading. A declaration that they took would go with them.
func TestOldFoldersTakeNoDeclarationBeforeTheLatestAreBack(t *testing.T) {
	t.Parallel()
	c := startReceipted(t)
	var old []string
	for i := range 3 {
		old = append(old, filepath.Join(t.TempDir(), "data"))
		waittest.Eventually(t, "the folder is copied", func() bool {
			return os.RemoveAll(old[i]) == nil && os.CopyFS(old[i], os.DirFS(c.Config(i).Dir)) == nil
		})
	}
	c.write(0, "")
	latest := c.copyStopped()
	c.startOn(old, false)
	for i := range 3 {
		c.mustBeStopped(i)
	}
	late := `{"machines": [{"name": "late", "site": "ayr", "streams": {"jobs": {"period": "1m"}}}]}`
	if status, reply, _ := c.post(0, "/v1/machines", late, ""); status != http.StatusServiceUnavailable || !strings.Contains(reply, "latest folder") {
		t.Errorf("the declaration gets %d: %s", status, reply)
	}
	c.startOn(latest, false)
	c.mustAnswer(1)
}

// The first machine keeps a marker that is true to the folder there. Two such nodes could elect a leader, and fork the inventory.
func TestAFolderThatWasLeftOnAnotherMachineWaitsForTheNodeThatKnowsBetter(t *testing.T) {
	t.Parallel()
	c := startReceipted(t)
	c.write(0, "")
	left, first := c.copyStopped()[0], c.Config(0).Markers
	c.Config(0).Markers = new(marker.Memory)
	for i := range 3 {
		c.Start(i)
	}
	c.WaitReady()
	c.Stop(2)
	c.declare("late")
	c.Stop(0)
	c.Stop(1)

	c.Wipe(0)
	c.Config(0).Markers = first
	must(t, os.CopyFS(c.Config(0).Dir, os.DirFS(left)))
	c.Start(0)
	c.Start(2)
	waittest.Eventually(t, "the replicas wait for the second node", func() bool {
		_, reply, _ := c.post(0, "/v1/ready", "", "")
		return strings.Contains(reply, "waiting for n2")
	})
	for _, body := range []string{"", `{"machines": [{"name": "forked", "site": "ayr", "streams": {"other": {"period": "1m"}}}]}`} {
		if status, reply, _ := c.post(2, "/v1/machines", body, ""); status != http.StatusServiceUnavailable {
			t.Fatalf("%q gets %d: %s", body, status, reply)
		}
	}
	c.Start(1)
	c.mustAnswer(2)
}
