package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/lacuna-archive/lacuna/internal/node"
)

// trustPatience is how long a node has to take the operator's word.
const trustPatience = 10 * time.Second

type nodeTrustCmd struct {
	Data string `required:"" placeholder:"DIR" help:"The data folder of the node, which runs on this machine."`
	Yes  bool   `help:"Make the change. Without this, it is only shown."`
}

func (c *nodeTrustCmd) Run(ctx context.Context, console *Console) error {
	wait, err := node.WaitIn(c.Data)
	if err != nil {
		return err
	}
	name := printable(wait.Node)
	fmt.Fprintf(console.Out, "%s says: %s\n", name, printable(wait.Reason))
	err = (&targetFlags{Yes: c.Yes}).confirmed(fmt.Sprintf("You would state that no later disk of %s is to be had. "+
		"If this one came from a snapshot or a copy, whatever was saved since may be lost. So may readings that only lost disks had.", name))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, trustPatience)
	defer cancel()
	if err := node.Trust(ctx, c.Data); err != nil {
		return err
	}
	fmt.Fprintf(console.Err, "%s goes on from this disk. Its /v1/ready says when it serves, or what else it waits for.\n", name)
	return nil
}
