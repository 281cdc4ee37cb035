package localcluster

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
)

const maxCPUCount = 1024

// ParseCPUList parses a list such as "0-3,8". An empty list gives nil.
func ParseCPUList(list string) (cpus []int, err error) {
	if list == "" {
		return nil, nil
	}
	for item := range strings.SplitSeq(list, ",") {
		firstText, lastText, isRange := strings.Cut(strings.TrimSpace(item), "-")
		if !isRange {
			lastText = firstText
		}
		first, firstError := strconv.Atoi(firstText)
		last, lastError := strconv.Atoi(lastText)
		if cmp.Or(firstError, lastError) != nil || first > last || last >= maxCPUCount {
			return nil, fmt.Errorf("CPU list %q: %q is neither a CPU below %d nor a range such as 0-17", list, item, maxCPUCount)
		}
		for cpu := first; cpu <= last; cpu++ {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}
