package cli

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
)

type sitesCmd struct {
	formatFlag
	Connection
}

func (c *sitesCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.asker()
	if err != nil {
		return err
	}
	defer archive.Close()
	sites, err := archive.Sites(ctx)
	switch {
	case err != nil:
		return err
	case c.Format == formatJSON:
		err = writeJSON(console.Out, sites)
	default:
		err = c.write(console, sites)
	}
	if err != nil {
		return err
	}
	return leavesOut(sites.Unheard)
}

func (c *sitesCmd) write(console *Console, sites *client.Sites) error {
	s := newSheet(console.Out, c.Format, "site", "machines", "heard", "backlog", "behind", "versions", "refused", "refusal")
	when := func(ms int64) string {
		if ms == 0 {
			return ""
		}
		return s.time(ms / 1000 * 1000)
	}
	for _, site := range sites.Sites {
		backlog := ""
		if site.Backlog > 0 {
			backlog = (site.Backlog / client.Second * client.Second).String()
		}
		s.row(s.text(site.Site), strconv.Itoa(site.Machines), when(site.Heard), backlog, s.text(site.Behind),
			s.text(strings.Join(site.Versions, " ")), when(site.Refused), s.text(site.Refusal))
	}
	if err := s.flush(); err != nil {
		return err
	}
	fmt.Fprintf(console.Err, "The nodes remember contacts since %s.\n", clock(sites.Since/1000*1000))
	if sites.Backup != 0 {
		fmt.Fprintf(console.Err, "The last backup was finished at %s.\n", clock(sites.Backup/1000*1000))
	}
	return nil
}

// leavesOut returns the error of a report to which some nodes have not contributed, or nil if all have.
func leavesOut(nodes []string) error {
	if len(nodes) == 0 {
		return nil
	}
	unheard := printable(strings.Join(nodes, ", "))
	return exitError{fmt.Errorf("this leaves out %s: nodes do not report while they are down, or during an upgrade", unheard), exitIncomplete}
}

// writeWhy prints the causes for which an answer is incomplete.
func writeWhy(out io.Writer, why *client.Why) {
	fmt.Fprintln(out)
	if len(why.Causes) == 0 {
		fmt.Fprintln(out, "No reading is missing any more.")
	}
	for _, cause := range why.Causes {
		machines := strings.Join(cause.Machines, ", ")
		if more := cause.MachineCount - len(cause.Machines); more > 0 {
			machines += fmt.Sprintf(" and %d more", more)
		}
		fmt.Fprintf(out, "%s %s: %s.\n  At %s: %s\n  Who can act: %s. To do: %s.\n", percent(client.Float(cause.Share)), printable(cause.Cause),
			printable(cause.What), printable(strings.Join(cause.Sites, ", ")), printable(machines), printable(cause.Who), printable(cause.Mend))
	}
	if len(why.Unheard) > 0 {
		fmt.Fprintf(out, "A site that only %s has heard may pass for one without a link.\n", printable(strings.Join(why.Unheard, ", ")))
	}
}
