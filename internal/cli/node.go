package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

type nodeCmd struct {
	List     nodeListCmd     `cmd:"" help:"List the members of the cluster."`
	Drain    nodeDrainCmd    `cmd:"" help:"Move a node's replicas to the others. It stays a member."`
	Remove   nodeRemoveCmd   `cmd:"" help:"Drain a node, running or dead, and take it out of the cluster."`
	Activate nodeActivateCmd `cmd:"" help:"Undo a drain, so that the node takes its share again."`
	Trust    nodeTrustCmd    `cmd:"" help:"Vouch that the disk of a node that waits is its latest, as --trust-disk does, while the node keeps running."`
}

type nodeListCmd struct {
	formatFlag
	Connection
}

func (c *nodeListCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.asker()
	if err != nil {
		return err
	}
	defer archive.Close()
	members, err := archive.Members(ctx)
	if err != nil {
		return err
	}
	if c.Format == formatJSON {
		return writeJSON(console.Out, client.Members{Nodes: members})
	}
	s := newSheet(console.Out, c.Format, "node", "address", "zone", "state", "voter", "replicas", "moving")
	for _, m := range members {
		s.row(s.text(m.Name), s.text(m.Address), s.text(m.Zone), s.text(m.State), strconv.FormatBool(m.Voter), strconv.Itoa(m.Replicas), strconv.Itoa(m.Moving))
	}
	return s.flush()
}

type nodeActivateCmd struct {
	Name string `arg:"" help:"The node's name."`
	Connection
}

func (c *nodeActivateCmd) Run(ctx context.Context, console *Console) error {
	active := nodeChange{Name: c.Name, NoWait: true, Connection: c.Connection}
	return active.run(ctx, console, placement.Active)
}

type nodeDrainCmd struct{ nodeChange }

func (c *nodeDrainCmd) Run(ctx context.Context, console *Console) error {
	return c.run(ctx, console, placement.Draining)
}

type nodeRemoveCmd struct{ nodeChange }

func (c *nodeRemoveCmd) Run(ctx context.Context, console *Console) error {
	return c.run(ctx, console, placement.Leaving)
}

// nodeChange sets a node's state, and follows what comes of it.
type nodeChange struct {
	Name   string `arg:"" help:"The node's name."`
	NoWait bool   `help:"Return at once. The cluster carries on by itself, as it does if this command is interrupted."`
	Connection
}

func (c *nodeChange) run(ctx context.Context, console *Console, state placement.NodeState) error {
	archive, err := c.asker()
	if err != nil {
		return err
	}
	defer archive.Close()
	if err := archive.SetMemberState(ctx, c.Name, string(state)); err != nil {
		return err
	}
	name := printable(c.Name)
	fmt.Fprintf(console.Err, "%s is %s; lacuna status shows the moves.\n", name, state)
	for said := time.Now(); !c.NoWait; {
		members, err := archive.CurrentMembers(ctx)
		if err != nil {
			return fmt.Errorf("%s is still %s, but its progress cannot be followed: %w", name, state, err)
		}
		i := slices.IndexFunc(members, func(m client.Member) bool { return m.Name == c.Name })
		if i < 0 {
			fmt.Fprintf(console.Err, "%s has been removed. Its data folder is no longer needed.\n", name)
			if c.CA != "" {
				fmt.Fprintln(console.Err, "Delete its node.pem. If somebody may have a copy, change the CA, beginning with lacuna init --change-ca add.")
			}
			return nil
		}
		switch m := members[i]; {
		case m.State != string(state):
			return fmt.Errorf("somebody has made %s %s meanwhile", name, m.State)
		case state == placement.Draining && m.Replicas+m.Moving == 0 && !m.Voter:
			fmt.Fprintf(console.Err, "%s is drained, and may be stopped.\n", name)
			return nil
		case time.Since(said) > 2*time.Second:
			fmt.Fprintf(console.Err, "%s: %s left to move\n", name, plural(m.Replicas+m.Moving, "replica"))
			said = time.Now()
		}
		if sleep.For(ctx, 200*time.Millisecond) != nil {
			return fmt.Errorf("stopped watching; %s is still %s, until lacuna node activate", name, state)
		}
	}
	return nil
}
