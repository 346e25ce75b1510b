package warm_test

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/lacuna-archive/lacuna/internal/base/warm"
)

// The bubble fails if a function waits for another's goroutine, or if any goroutine is left.
func TestAllWorkRunsAtOnceAndNothingOutlastsClose(t *testing.T) {
	synctest.Test(t, func(*testing.T) {
		var p warm.Pool
		round := func(n int) {
			var begun sync.WaitGroup
			begun.Add(n)
			for range n {
				p.Go(func() { begun.Done(); begun.Wait() })
			}
			begun.Wait()
			synctest.Wait()
		}
		round(100)
		round(3)
		round(100)
		p.Close()
		round(3)
	})
}
