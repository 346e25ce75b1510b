package objects

import (
	"context"
	"net"
	"time"
)

// stallPatience ends a transfer in which no byte has moved for so long.
const stallPatience = 30 * time.Second

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// impatiently dials connections that fail once they stall.
func impatiently(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return impatient{conn}, nil
	}
}

// impatient moves both deadlines at each call, since the read of a reply is pending all through an upload.
type impatient struct{ net.Conn }

func (c impatient) Read(b []byte) (int, error) {
	if err := c.SetDeadline(time.Now().Add(stallPatience)); err != nil {
		return 0, err
	}
	return c.Conn.Read(b)
}

func (c impatient) Write(b []byte) (int, error) {
	if err := c.SetDeadline(time.Now().Add(stallPatience)); err != nil {
		return 0, err
	}
	return c.Conn.Write(b)
}
