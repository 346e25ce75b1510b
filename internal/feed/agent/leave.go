package agent

import (
	"context"
	"errors"
	"os"
	"strconv"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/model"
)

// leaveWithin is less than the 30 seconds after which Kubernetes and Slurm kill what they have asked to stop.
const leaveWithin = 20 * time.Second

// IsService tells whether systemd runs this process as a service, which it may stop while the machine runs on.
func IsService() bool {
	main := os.Getenv("SYSTEMD_EXEC_PID") // an older systemd sets only the second
	return main == strconv.Itoa(os.Getpid()) || main == "" && os.Getenv("INVOCATION_ID") != "" && os.Getppid() == 1
}

// Leave ends the machine after its last reading, once the archive has all of them. Call it after [Agent.Run], while the spool is still forwarded.
func (a *Agent) Leave(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, leaveWithin)
	defer cancel()
	stopped := a.now().Wall
	err := a.end(ctx, stopped)
	for err != nil && sleep.For(ctx, 100*time.Millisecond) == nil {
		err = a.end(ctx, stopped)
	}
	if err != nil {
		a.Log.Warn("the machine could not be ended, so it is a tail until its pool's roster lacks it", "error", err)
	}
}

func (a *Agent) end(ctx context.Context, stopped int64) error {
	waiting, _ := a.Spool.Status()
	end := model.Floor(stopped, int64(a.Period)) // any reading that was due before is a hole
	for _, collector := range a.streams() {
		source := a.Spool.Copy(a.Machine, collector.Metric)
		if source == nil || !source.IsDeclared() || waiting > 0 {
			return errors.New("the archive does not have all its readings")
		}
		end = max(end, source.Next, source.Start)
	}
	known, err := a.Spool.Terms(ctx, []string{a.Machine})
	terms := known[a.Machine]
	if err != nil || len(terms) == 0 || terms[len(terms)-1].End != nil {
		return err
	}
	latest := &terms[len(terms)-1]
	refused, err := a.Spool.Retire(ctx, map[string]client.Machine{a.Machine: {Name: latest.Name, Term: latest.Term, End: &end}}, known)
	return errors.Join(err, refused[a.Machine])
}
