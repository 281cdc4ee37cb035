//go:build !linux

package main

import "time"

func sleepUntil(dueTime time.Time) { time.Sleep(time.Until(dueTime)) }
