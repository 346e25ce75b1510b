package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/lacuna-archive/lacuna/wire"
)

type upgradeCmd struct {
	TrustPauses bool `xor:"pauses" required:"" help:"No expired term had a longer hold that its producer kept to. Machines count as off in their pauses, as before."`
	DoubtPauses bool `xor:"pauses" required:"" help:"One may have had. The pauses of machines that have outlived a term stay unknown."`
	Connection
}

func (c *upgradeCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	pauses := wire.DoubtPauses
	if c.TrustPauses {
		pauses = wire.TrustPauses
	}
	err = archive.EndUpgrade(ctx, wire.Upgrade{Pauses: pauses})
	if wire.HasCode(err, wire.CodeNotFound) {
		return errors.New("some node runs an earlier lacuna: upgrade every node first; lacuna status shows each node's version")
	} else if err != nil {
		return err
	}
	_, err = fmt.Fprintln(console.Out, "No pauses wait for a decision any more.")
	return err
}
