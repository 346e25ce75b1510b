package e2e

import (
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
)

func TestANodeWaitsForADiskThatFailsReadsAtItsStart(t *testing.T) {
	c, disks := startOnMemory(t)
	c.Stop(0)
	disks[0].SetFault(func(op memfs.Op, name string) error {
		if op == memfs.OpRead && filepath.Base(filepath.Dir(filepath.Dir(name))) == "shards" {
			return syscall.EIO
		}
		return nil
	})
	c.Start(0)
	waittest.Eventually(t, "it says what it waits for", func() bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.URL(0)+"/v1/ready", nil)
		must(t, err)
		reply, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer reply.Body.Close()
		why, _ := io.ReadAll(reply.Body)
		return strings.Contains(string(why), "it is tried again")
	})
	disks[0].SetFault(nil)
	c.WaitReady()
}
