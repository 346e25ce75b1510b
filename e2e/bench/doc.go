// Package bench runs lacuna sim and lacuna bench at a small size, against real nodes.
package bench
