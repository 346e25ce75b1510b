package manual

import (
	"io"
	"net"
	"net/url"
	"sync/atomic"
	"testing"
)

// line is a site's link to one node, which is down at first.
type line struct {
	url string
	up  atomic.Bool
}

func (c *cluster) lineTo(n *node) *line {
	listener, err := net.Listen("tcp", c.address())
	c.must(err)
	c.Cleanup(func() { listener.Close() })
	target, err := url.Parse(n.URL)
	c.must(err)
	l := &line{url: "https://" + listener.Addr().String()}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go l.carry(near, target.Host)
		}
	}()
	return l
}

// carry passes a connection on for as long as the line is up.
func (l *line) carry(near net.Conn, target string) {
	defer near.Close()
	far, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer far.Close()
	go func() { _, _ = io.Copy(near, far) }()
	for buffer := make([]byte, 4096); ; {
		n, err := near.Read(buffer)
		if err != nil || !l.up.Load() {
			return
		}
		_, _ = far.Write(buffer[:n])
	}
}

func TestWhyNamesEachCauseFirst(t *testing.T) {
	c := open(t, "troubleshooting.md").foundSecured()
	agent := func(machine, site string) string {
		return "lacuna agent --period 1s --running-jobs 'echo 3' --max-running-jobs 8 --machine " + machine + " --spool " + machine +
			" --site " + site + " --token-file " + site + ".token"
	}
	first := func(metric, site, want string) {
		t.Helper()
		c.awaitSaying("lacuna query "+metric+` --match 'site="`+site+`"' --from now-5s `+c.quote("--why")+" | grep -m1 -A1 '^[<>0-9.]*% '", want)
	}
	for _, site := range []string{"ayr", "bude", "troon"} {
		c.run("lacuna token create " + site + " --role write --site " + site + " >" + site + ".token")
	}
	c.run("lacuna token backdating 0s")
	link := c.lineTo(c.nodes[0])
	c.leaveRunning(agent("cut", "bude") + " --url " + link.url)
	c.leaveRunning(agent("revoked", "troon"))
	c.leaveRunning(agent("sound", "ayr"))
	dying := c.command("exec " + agent("dead", "ayr"))
	c.must(dying.Start())
	for _, machine := range []string{"revoked", "sound", "dead"} {
		c.awaitSaying("lacuna readings running_jobs --format csv | grep ,3", machine)
	}

	c.must(dying.Process.Kill())
	_ = dying.Wait() // it was killed
	c.run("lacuna token revoke troon")
	first("running_jobs", "ayr", "silent: a machine has been silent while its site was heard.\n  At ayr: dead")
	first("load", "ayr", "no_limit")
	first("running_jobs", "troon", "token: the site's token is refused")
	c.awaitSaying(c.quote("lacuna sites")+" | grep ^troon", "revoked or has expired")
	c.awaitSaying("lacuna sites --token-file ayr.token --format csv 2>/dev/null | cut -d, -f1,2 | paste -sd' '; echo end", "site,machines ayr,2\nend")

	// What the agent took without a link is too old for its token, and stays in its spool.
	link.up.Store(true)
	c.awaitSaying("lacuna sites | grep ^bude", "agent on ")
	c.awaitSaying("lacuna readings running_jobs --format csv | grep ,3", "cut")
	link.up.Store(false)
	first("running_jobs", "bude", "link: no write has come")

	c.run("lacuna machines give-up dead --before now --yes")
	c.awaitSaying(`lacuna query running_jobs --match 'machine="dead"' --from now-1h --why | grep -m1 '^[<>0-9.]*% '`, "lost: readings are given up")

	c.run("lacuna backup last.backup")
	c.awaitSaying("lacuna sites", "The last backup was finished")
}
