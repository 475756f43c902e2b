// One BGP session over kernel TCP. It keeps the hold timer as a router would, and
// records every message that arrives, with its time.

package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

const ourAS = 65000

var (
	service4 = netip.MustParseAddr("198.18.0.1")
	service6 = netip.MustParseAddr("2001:db8::1")
)

// A speaker says who a peer is, and how it is odd.
type speaker struct {
	address, id   netip.Addr
	asn           uint32
	hold          int
	twoByteAS     bool
	noFamilies    bool
	byteAtATime   bool
	receiveBuffer int
	port          int
	offers        []byte // further capabilities
	longMessages  bool
	takesPathIDs  bool // ADD-PATH, towards the peer. Offered for both families, unless it has offers of its own
	audience      int
	forgetful     bool // it parses the framing and keeps the hold timer, but records nothing
	prepare       func(socket int)
	nap           *atomic.Int64 // before each message, for a peer that is slow on purpose; `never` stalls it
}

func client(block, n int) speaker {
	address := netip.AddrFrom4([4]byte{198, 19, byte(block + n/250), byte(1 + n%250)})
	return speaker{address: address, id: address, asn: ourAS, hold: 9}
}

func outsider(n int, asn uint32) speaker {
	address := netip.AddrFrom4([4]byte{198, 18, 1, byte(n)})
	return speaker{address: address, id: address, asn: asn, hold: 9}
}

func (sp speaker) external() bool { return sp.asn != ourAS }

func (sp speaker) openMessage() []byte {
	var caps, parameters []byte
	if !sp.noFamilies {
		caps = []byte{capMultiprotocol, 4, 0, 1, 0, 1, capMultiprotocol, 4, 0, 2, 0, 1, capRefresh, 0}
	}
	if !sp.twoByteAS {
		caps = join(caps, []byte{capFourByteNumber, 4}, u32(sp.asn))
	}
	if sp.longMessages {
		caps = append(caps, capLongMessages, 0)
	}
	if sp.takesPathIDs && sp.offers == nil {
		caps = append(caps, capAddPath, 8, 0, 1, 1, 1, 0, 2, 1, 1)
	}
	if caps = append(caps, sp.offers...); caps != nil {
		parameters = join([]byte{2, byte(len(caps))}, caps)
	}
	asn := int(sp.asn)
	if asn > 65535 {
		asn = asTrans
	}
	return message(typeOpen, []byte{4}, u16(asn), u16(sp.hold), sp.id.AsSlice(), []byte{byte(len(parameters))}, parameters)
}

type arrival struct {
	at  moment
	msg []byte
}

// A transcript is what one session got once it was established, and how it ended.
type transcript struct {
	local    netip.AddrPort
	arrivals []arrival
	from, to moment
	end      error // nil if it lasted, or if we closed it
}

type session struct {
	speaker
	conn    *net.TCPConn
	dialled moment
	reader  *bufio.Reader
	written atomic.Int64
	closed  atomic.Bool
	writing sync.Mutex

	mu sync.Mutex
	transcript
}

func (sp speaker) dial() (*session, error) {
	dialer := net.Dialer{Timeout: 5 * time.Second, KeepAlive: -1}
	dialer.LocalAddr = &net.TCPAddr{IP: sp.address.AsSlice(), Port: sp.port}
	dialer.Control = func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			if sp.receiveBuffer > 0 {
				syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, sp.receiveBuffer)
			}
			if *cubic {
				must(syscall.SetsockoptString(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, "cubic"))
			}
			if sp.prepare != nil {
				sp.prepare(int(fd))
			}
		})
	}
	service := service4
	if sp.address.Is6() {
		service = service6
	}
	dialled := now()
	conn, err := dialer.Dial("tcp", netip.AddrPortFrom(service, 179).String())
	if err != nil {
		return nil, err
	}
	s := sp.over(conn)
	s.dialled = dialled
	return s, nil
}

func (sp speaker) over(conn net.Conn) *session {
	s := &session{speaker: sp, conn: conn.(*net.TCPConn), reader: bufio.NewReader(conn)}
	s.to, s.local = never, conn.LocalAddr().(*net.TCPAddr).AddrPort()
	return s
}

// connect returns an established session, which records from then on.
func (sp speaker) connect() (*session, error) {
	s, err := sp.dial()
	if err == nil {
		err = s.greet()
	}
	if err != nil {
		return nil, err
	}
	go s.listen()
	go s.keepAlive()
	return s, nil
}

func (s *session) greet() error {
	for i, msg := range [][]byte{s.openMessage(), keepalive} {
		s.send(msg)
		reply, err := s.read(9)
		if err == nil && kindOf(reply) != kindOf(msg) {
			err = fmt.Errorf("step %d of the opening got %x", i+1, reply[headerSize-1:])
		}
		if err != nil {
			s.close()
			return err
		}
	}
	s.from = now()
	return nil
}

type notification struct{ code, subcode byte }

func (n notification) Error() string { return fmt.Sprintf("NOTIFICATION %d/%d", n.code, n.subcode) }

var errGarbled = errors.New("the stream does not parse")

func (s *session) read(hold int) ([]byte, error) {
	s.conn.SetReadDeadline(time.Time{})
	if hold > 0 {
		s.conn.SetReadDeadline(time.Now().Add(time.Duration(hold) * time.Second))
	}
	header, err := s.reader.Peek(headerSize)
	if err != nil {
		return nil, err
	}
	size := int(be.Uint16(header[16:]))
	if !bytes.HasPrefix(header, marker) || size < headerSize || size > maxMessage && !s.longMessages {
		return nil, fmt.Errorf("%w: %x", errGarbled, header)
	}
	msg := make([]byte, size)
	if _, err = io.ReadFull(s.reader, msg); err != nil {
		return nil, err
	}
	if kindOf(msg) == typeNotification && size >= headerSize+2 {
		return nil, notification{msg[headerSize], msg[headerSize+1]}
	}
	return msg, nil
}

func (s *session) listen() {
	for {
		s.dawdle()
		msg, err := s.read(s.hold)
		s.mu.Lock()
		if err != nil {
			if s.to = min(s.to, now()); !s.closed.Load() {
				s.end = err
			}
			s.mu.Unlock()
			s.close()
			return
		}
		if !s.forgetful {
			s.arrivals = append(s.arrivals, arrival{now(), msg})
		}
		s.mu.Unlock()
	}
}

func (s *session) dawdle() {
	for from := now(); s.nap != nil && now()-from < moment(s.nap.Load()) && !s.closed.Load(); {
		time.Sleep(2 * time.Millisecond)
	}
}

func (s *session) keepAlive() {
	for s.hold > 0 && !s.closed.Load() {
		time.Sleep(time.Duration(s.hold) * time.Second / 3)
		s.send(keepalive)
	}
}

func (s *session) close() {
	s.closed.Store(true)
	s.conn.Close()
}

func (s *session) soFar() transcript {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.transcript
}

func (s *session) up() bool { return s.soFar().to == never }

// send returns the position in the stream at which the bytes end. A failure to write
// is not reported here, since the reader sees the same failure.
func (s *session) send(msg []byte) int64 {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.write(msg)
}

func (s *session) write(data []byte) int64 {
	if s.byteAtATime {
		for i := range data {
			s.conn.Write(data[i : i+1])
			time.Sleep(200 * time.Microsecond)
		}
	} else if _, err := s.conn.Write(data); err != nil {
		return int64(never)
	}
	return s.written.Add(int64(len(data)))
}

// acknowledged is a position in the stream up to which the cluster has surely sent a TCP ACK.
func (s *session) acknowledged() (position int64) {
	written := s.written.Load()
	raw, _ := s.conn.SyscallConn()
	raw.Control(func(fd uintptr) {
		var queued int32
		_, _, errno := syscall.Syscall(syscall.SYS_IOCTL, fd, syscall.TIOCOUTQ, uintptr(unsafe.Pointer(&queued)))
		if errno == 0 {
			position = written - int64(queued)
		}
	})
	return position
}
