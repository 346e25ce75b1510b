// Package priority has work take only the processor time that the rest of the process leaves.
package priority

// Low runs a job at a lower priority, and waits for it. The job should take no lock that others wait for.
func Low(job func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		Lower()
		job()
	}()
	<-done
}
