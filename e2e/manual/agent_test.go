package manual

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// agent measures a counter each second, so a reading that is lost shows as a number that is missing.
type agent struct {
	*desk
	machine string
	process *exec.Cmd
	first   int   // of the measurements that are saved
	excused []int // measurements that need not be saved
}

func (d *desk) agent(machine, flags string) *agent {
	a := &agent{desk: d, machine: machine}
	a.start(flags)
	return a
}

func (a *agent) start(flags string) {
	process := a.command(fmt.Sprintf("exec lacuna agent --site ayr --machine %[1]s --period 1s --spool %[1]s.spool "+
		"--running-jobs 'echo >>%[1]s.tally; wc -c <%[1]s.tally' %[2]s >>%[1]s.log 2>&1", a.machine, flags))
	a.must(process.Start())
	a.process = process
	a.Cleanup(func() {
		if _, _ = process.Process.Kill(), process.Wait(); a.Failed() {
			a.Log(a.read(a.path(a.machine + ".log")))
		}
	})
}

func (a *agent) stop() {
	a.must(a.process.Process.Signal(syscall.SIGTERM))
	a.must(a.process.Wait())
	a.excused = append(a.excused, a.measured()) // the stop may have cut it short
}

func (a *agent) measured() int {
	text, _ := os.ReadFile(a.path(a.machine + ".tally")) // absent before the first measurement
	return len(text)
}

func (a *agent) measures(more int) {
	a.Helper()
	target := a.measured() + more
	a.await("the agent measures", func() error {
		if a.measured() < target {
			return fmt.Errorf("%d times of %d", a.measured(), target)
		}
		return nil
	})
}

// saved returns the values that the archive has of the agent.
func (a *agent) saved() (values []int, err error) {
	said, err := a.try(fmt.Sprintf(`lacuna readings running_jobs --from now-1h --to now+1m --format csv 2>/dev/null | grep ^%s | sed 's/.*,//'`, a.machine))
	for text := range strings.FieldsSeq(said) {
		v, err := strconv.Atoi(text)
		if err != nil {
			return nil, err
		}
		values = append(values, v)
	}
	return values, err
}

// allSaved waits until the archive has a new measurement, and wants each earlier one once. It returns that measurement.
// Those from before the declaration wait in the spool. One that a busy machine made too slow is a gap, as the agent's log then says.
func (a *agent) allSaved() int {
	a.Helper()
	next := a.measured() + 1
	a.await("the agent's readings are saved", func() error {
		values, err := a.saved()
		if err != nil {
			return err
		}
		if len(values) == 0 || values[len(values)-1] < next {
			return fmt.Errorf("%v does not reach %d", values, next)
		}
		if a.first == 0 {
			a.first = values[0]
		}
		if len(slices.Compact(slices.Sorted(slices.Values(values)))) != len(values) {
			a.Fatal("a reading counts twice: ", values)
		}
		slow := strings.Contains(a.read(a.path(a.machine+".log")), "will show as a gap")
		for v := a.first; v < next && !slow; v++ {
			if !slices.Contains(values, v) && !slices.Contains(a.excused, v) {
				return fmt.Errorf("%v lacks %d", values, v)
			}
		}
		return nil
	})
	return next
}
