package main

import (
	"cmp"
	"fmt"
	"net"
)

// advertised returns the address at which others reach a process.
func advertised(listen, advertise string) (string, error) {
	host, port, err := net.SplitHostPort(listen)
	if err != nil {
		return "", fmt.Errorf("--listen needs HOST:PORT: %w", err)
	}
	host = cmp.Or(advertise, host)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return "", fmt.Errorf("--listen %s names no address that others can dial; add --advertise HOST", listen)
	}
	return net.JoinHostPort(host, port), nil
}
