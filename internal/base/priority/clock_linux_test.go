package priority

import (
	"testing"
	"time"
)

func TestAThreadsTimeIsReadFromAnother(t *testing.T) {
	clocks, stop := make(chan func() (time.Duration, bool)), make(chan struct{})
	defer close(stop)
	go Low(func() {
		clock := ThreadClock()
		for ran, known := clock(); known && ran < 20*time.Millisecond; {
			ran, known = clock()
		}
		clocks <- clock
		<-stop
	})
	if ran, known := (<-clocks)(); !known || ran < 20*time.Millisecond {
		t.Errorf("the thread has had %v; known: %v", ran, known)
	}
}
