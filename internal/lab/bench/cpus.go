package bench

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// CPUs is a range of CPU numbers, written 0-23. The zero value pins nothing.
type CPUs struct{ first, count int }

// UnmarshalText reads a range such as 0-23.
func (c *CPUs) UnmarshalText(text []byte) error {
	a, b, _ := strings.Cut(string(text), "-")
	first, errFirst := strconv.Atoi(a)
	last, errLast := strconv.Atoi(b)
	if errFirst != nil || errLast != nil || last < first {
		return fmt.Errorf("%q is not a range of CPUs; write one such as 0-23", text)
	}
	*c = CPUs{first, last - first + 1}
	return nil
}

func (c CPUs) String() string { return fmt.Sprintf("%d-%d", c.first, c.first+c.count-1) }

// Wrap returns the command prefix that confines a program to c.
func (c CPUs) Wrap() []string {
	if c.count == 0 {
		return nil
	}
	return []string{"taskset", "-c", c.String()}
}

// Count returns how many CPUs a program confined to c can use.
func (c CPUs) Count() int {
	if c.count == 0 {
		return runtime.NumCPU()
	}
	return c.count
}

// share returns process i's own part of c, or all of c if it does not divide by n.
func (c CPUs) share(i, n int) CPUs {
	if c.count%n != 0 {
		return c
	}
	return CPUs{c.first + i*c.count/n, c.count / n}
}

func allowedCPUs() ([]uint64, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, fmt.Errorf("confining programs to CPUs needs Linux: %w", err)
	}
	status, err := self.NewStatus()
	return status.CpusAllowedList, err
}

// firstCPUs returns the first n of this process's CPUs. They must be in a row, and leave it a quarter as many.
func firstCPUs(n int) (CPUs, error) {
	if n == 0 {
		return CPUs{}, nil
	}
	allowed, err := allowedCPUs()
	if err != nil {
		return CPUs{}, err
	}
	if own := (n + 3) / 4; len(allowed) < n+own || int(allowed[n-1]-allowed[0]) != n-1 {
		return CPUs{}, fmt.Errorf("the nodes need %d CPUs in a row and the benchmark %d more, but it may use only %v; "+
			"for a trial, lower --cores", n, own, allowed)
	}
	return CPUs{int(allowed[0]), n}, nil
}

// Avoid moves this process to those of its CPUs that are outside c, if there are any.
func (c CPUs) Avoid() error {
	if c.count == 0 {
		return nil
	}
	allowed, err := allowedCPUs()
	if err != nil {
		return err
	}
	var rest []string
	for _, cpu := range allowed {
		if int(cpu) < c.first || int(cpu) >= c.first+c.count {
			rest = append(rest, strconv.Itoa(int(cpu)))
		}
	}
	if len(rest) == 0 {
		return nil
	}
	out, err := exec.Command("taskset", "-a", "-p", "-c", strings.Join(rest, ","), strconv.Itoa(os.Getpid())).CombinedOutput()
	if err != nil {
		return fmt.Errorf("--cpus needs taskset: %w: %s", err, out)
	}
	return nil
}
