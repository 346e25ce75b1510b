// Package pools tests sites whose machines come and go, behind real senders.
package pools
