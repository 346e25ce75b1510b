package e2e

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/lacuna-archive/lacuna/e2e/e2etest"
)

// Each service gets SIGHUP, and loses the reader of its log. It must then still be there to stop
// cleanly, although it has more to log.
func TestServicesOutliveTheirTerminal(t *testing.T) {
	t.Parallel()
	c := e2etest.StartProcesses(t)
	must(t, c.Nodes[0].Stop())
	feed := " --site ayr --url " + c.Nodes[1].URL + " --spool "
	for _, args := range [][]string{
		c.Nodes[0].Command[1:],
		strings.Fields("agent --machine n1 --period 100ms" + feed + t.TempDir()),
		strings.Fields("relay --listen 127.0.0.1:0 --interval 1s --metric load" + feed + t.TempDir()),
	} {
		service := exec.CommandContext(t.Context(), os.Args[0], args...)
		log, err := service.StderrPipe()
		must(t, err)
		must(t, service.Start())
		_, err = bufio.NewReader(log).ReadString('\n')
		must(t, err)
		must(t, log.Close())
		for _, s := range []syscall.Signal{syscall.SIGHUP, syscall.SIGTERM} {
			must(t, service.Process.Signal(s))
		}
		if err := service.Wait(); err != nil {
			t.Errorf("%s: %v", args[0], err)
		}
	}
}
