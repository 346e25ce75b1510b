package cli

import (
	"context"
	"fmt"

	"github.com/lacuna-archive/lacuna/client"
)

type machinesResetCmd struct {
	Names []string `arg:"" name:"machine" help:"Machines, by name."`
	Yes   bool     `help:"Make the change. Without this, it is only shown."`
	Connection
}

func (c *machinesResetCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	target := targetFlags{Names: c.Names, Yes: c.Yes}
	if _, _, err := target.choose(ctx, archive); err != nil {
		return err
	}
	err = target.confirmed(fmt.Sprintf("Of %s, the readings up to now would stay. Facts in the future would be dropped, "+
		"with the pause that leads up to them, and starts in the future would become now.", plural(len(c.Names), "machine")))
	if err != nil {
		return err
	}
	for _, name := range c.Names {
		if err := archive.ResetMachine(ctx, name); client.HasCode(err, client.CodeInvalid) {
			return fmt.Errorf("%s is not reset, which takes this version on every node: %w", printable(name), err)
		} else if err != nil {
			return fmt.Errorf("resetting %s: %w", printable(name), err)
		}
		fmt.Fprintf(console.Err, "Reset %s: it has nothing in the future, and its readings up to now stay.\n", printable(name))
	}
	return nil
}
