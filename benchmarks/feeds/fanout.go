package main

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
)

// fanOutInterval is the time between two puts of measureFanOut.
const fanOutInterval = 130 * time.Millisecond

// measureFanOut subscribes to one mirror on each of count connections to the gateway at address. It then puts its time
// into a new key at each interval, and prints the time from there to the arrival at each subscriber.
func measureFanOut(address string, count int) error {
	start := time.Now()
	putCount := int(*duration / fanOutInterval)
	latencies := make([][]time.Duration, count)
	var subscribers errgroup.Group
	for index := range count {
		connection, lines, err := sendCommand(address, "SUBSCRIBE __mirror__:"+keyPrefix)
		if err != nil {
			return err
		}
		defer func() { _ = connection.Close() }() // It has nothing to flush.
		for !bytes.Contains(lines.Bytes(), []byte("snapshot")) {
			if !lines.Scan() || bytes.HasPrefix(lines.Bytes(), []byte("-")) {
				return fmt.Errorf("subscriber %d has no snapshot: %q", index, lines.Text())
			}
		}
		subscribers.Go(func() error {
			for len(latencies[index]) < putCount {
				if !lines.Scan() {
					return fmt.Errorf("subscriber %d has %d of %d puts", index, len(latencies[index]), putCount)
				}
				for _, rest := range bytes.Split(lines.Bytes(), []byte(`"value":"`))[1:] {
					digits, _, _ := bytes.Cut(rest, []byte(`"`))
					putTime, _ := strconv.Atoi(string(digits))
					latencies[index] = append(latencies[index], time.Since(start)-time.Duration(putTime))
				}
			}
			return nil
		})
	}
	writer, _, err := sendCommand(address, "PING")
	for index := 0; index < putCount && err == nil; index++ {
		time.Sleep(fanOutInterval)
		_, err = fmt.Fprintf(writer, "SET %s %d\r\n", formatKey(index), int64(time.Since(start)))
	}
	if err != nil {
		return err
	}
	defer func() { _ = writer.Close() }() // The subscribers have confirmed its puts.
	if err := subscribers.Wait(); err != nil {
		return err
	}
	all := slices.Concat(latencies...)
	slices.Sort(all)
	fmt.Printf("%d subscribers have all %d puts; from submission: p50 %v, p99 %v\n", count, putCount,
		all[len(all)/2].Round(time.Millisecond), all[len(all)*99/100].Round(time.Millisecond))
	return nil
}

// sendCommand opens a connection, and returns it with the lines of its replies.
func sendCommand(address, command string) (net.Conn, *bufio.Scanner, error) {
	connection, err := net.Dial("tcp", address)
	if err == nil {
		err = connection.SetDeadline(time.Now().Add(*duration + 2*time.Minute))
	}
	if err == nil {
		_, err = fmt.Fprintf(connection, "%s\r\n", command)
	}
	return connection, bufio.NewScanner(connection), err
}
