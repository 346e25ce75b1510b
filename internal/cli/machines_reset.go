package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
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
	machines, _, err := target.choose(ctx, archive)
	if err != nil {
		return err
	}
	// A listing has a machine's terms in order, and a reset replaces only the latest.
	slices.Reverse(machines)
	machines = slices.CompactFunc(machines, func(a, b client.Machine) bool { return a.Name == b.Name })
	machines = latestTerms(machines)
	err = target.confirmed(fmt.Sprintf("Of %s, the readings up to now would stay. Later ones and all marks "+
		"would be dropped, and starts in the future would become now.", plural(len(machines), "machine")))
	for i := 0; i < len(machines) && err == nil; i++ {
		err = resetMachine(ctx, archive, &machines[i], console.Err)
	}
	return err
}

// resetMachine carries a machine's past over to its new sources. From the reset until they are saved
// again, the readings are nowhere else, so they go to a file first.
func resetMachine(ctx context.Context, archive *client.Client, m *client.Machine, notes io.Writer) error {
	past, err := pastReadings(ctx, archive, m)
	if err != nil {
		return err
	}
	file, err := os.CreateTemp("", "lacuna-reset-*.json")
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(past), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	fmt.Fprintf(notes, "Resetting %s. If this fails, send %s to POST /v1/write.\n", printable(m.Name), file.Name())
	if err := archive.ResetMachine(ctx, m.Name); err != nil {
		return err
	}
	var result client.WriteResult
	if len(past.Runs) > 0 {
		if result, err = archive.Write(ctx, past); err != nil {
			return err
		}
	}
	if len(result.Refused) > 0 {
		return fmt.Errorf("%s refused; the first: %s", plural(len(result.Refused), "run"), result.Refused[0].Message)
	}
	fmt.Fprintf(notes, "Reset %s, and kept %s.\n", printable(m.Name), plural(int(result.Saved), "reading"))
	return os.Remove(file.Name())
}

// resetRun is the most readings in a run, so that a long history can be split between requests.
const resetRun = 10_000

// pastReadings returns a machine's readings from before the archive's time.
func pastReadings(ctx context.Context, archive *client.Client, m *client.Machine) (*client.Write, error) {
	var times wire.Times
	if err := archive.Call(ctx, http.MethodGet, "/v1/time", nil, nil, &times); err != nil {
		return nil, err
	}
	past := new(client.Write)
	for metric, stream := range m.Streams {
		from := max(*cmp.Or(stream.History, stream.Start), *cmp.Or(m.Since, new(int64)), times.Horizon)
		if from >= times.Now {
			continue
		}
		found, err := archive.Readings(ctx, client.Selection{
			Metric: metric, From: from, To: times.Now, Match: client.MatchMachines(m.Name),
		})
		if err != nil {
			return nil, err
		}
		for _, source := range found.Sources {
			if max(source.Term, 1) != m.Term { // only the latest term is reset
				continue
			}
			for _, run := range source.Runs {
				for i := 0; i < len(run.Values); i += resetRun {
					end := min(i+resetRun, len(run.Values))
					past.Runs = append(past.Runs, client.Run{
						Machine: m.Name, Metric: metric, Epoch: run.Epoch, Seq: run.Seq + int64(i),
						Times: run.Times[i:end], Values: run.Values[i:end],
					})
				}
			}
		}
	}
	return past, nil
}
