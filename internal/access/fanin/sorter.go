package fanin

import "sync"

// portSorter divides responses into one frame for each engine. A node answers in the order of arrival, so the
// engines' responses alternate, and each delivery takes an engine's lock.
type portSorter struct {
	// ports have frames, in the order of their first responses.
	ports  []uint32
	frames [MaxPortCount][]byte
	// buffers has the memory of the frames that have several runs. The others alias the responses.
	buffers [MaxPortCount][]byte
}

var sorterPool = sync.Pool{New: func() any { return &portSorter{} }}

func (s *portSorter) addResponses(responses []byte) error {
	for len(responses) > 0 {
		tag, run, rest, err := cutRun(responses, portMask)
		if err != nil {
			return err
		}
		responses = rest
		port := tag & portMask
		if s.frames[port] == nil {
			s.ports = append(s.ports, port)
			s.frames[port] = run
			continue
		}
		if len(s.buffers[port]) == 0 {
			s.buffers[port] = append(s.buffers[port], s.frames[port]...)
		}
		s.buffers[port] = append(s.buffers[port], run...)
		s.frames[port] = s.buffers[port]
	}
	return nil
}

// release returns s to sorterPool.
func (s *portSorter) release() {
	for _, port := range s.ports {
		s.frames[port] = nil
		s.buffers[port] = s.buffers[port][:0]
		if cap(s.buffers[port]) > fullFrameSize {
			s.buffers[port] = nil
		}
	}
	s.ports = s.ports[:0]
	sorterPool.Put(s)
}
