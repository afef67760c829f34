package transport

// The kernel answers each frame on a connection that carries one direction with a packet of its own, which costs
// about as much as the frame. On a duplex connection the acknowledgment travels with the next frame in the other
// direction. Both neighbors dial, and the one with the higher NodeID then moves its frames to the connection that it has accepted.
// Its own stays open and idle. It proves that the other end is the process at the peer's address.

// offersDuplex reports whether this node reads frames from the socket that it dials for c. Only neighbors
// in the grid do, whose heartbeats keep the accepting end from sending keepalives; see socket.configureOptions.
func (c *connection) offersDuplex() bool {
	p, config := c.peer, &c.peer.transport.config
	return hasPoller && c == &p.primary && config.Self < p.id && (!p.isRemote || config.Layout.GetGroup(p.id) == config.Layout.GetGroup(config.Self))
}

// serveDuplexSocket offers an accepted socket to the primary connection, until closed signals its end.
func (p *peer) serveDuplexSocket(socket *socket, closed <-chan struct{}) {
	p.mutex.Lock()
	p.duplexSocket = socket
	p.adoptDuplexSocket()
	p.mutex.Unlock()
	<-closed
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.duplexSocket == socket {
		p.duplexSocket = nil
	}
	if p.primary.socket == socket { // Whatever has broken it may have broken the idle one too.
		p.primary.dialedSocket.close()
	}
}

// adoptDuplexSocket moves the primary connection to duplexSocket, if that leads to the process that it has dialed. The caller holds p.mutex.
func (p *peer) adoptDuplexSocket() {
	c := &p.primary
	if p.duplexSocket == nil || c.socket == nil || p.duplexSocket.peerProcessID != c.dialedSocket.peerProcessID {
		return
	}
	if c.socket != c.dialedSocket { // The peer has found the previous one broken.
		c.socket.close()
		p.confirmBulkConnection()
	}
	c.socket, c.isWriting, p.duplexSocket = p.duplexSocket, false, nil
	if len(c.queue) > 0 {
		c.startWriter()
	}
}
