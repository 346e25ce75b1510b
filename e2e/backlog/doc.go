// Package backlog sends hours of samples through a relay that is a process of its own, which takes minutes on two cores.
package backlog
