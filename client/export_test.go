package client

// ListEndpointAddresses returns the addresses to which c keeps or tries to open a connection.
func ListEndpointAddresses(c *Client) (addresses []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, e := range c.endpoints {
		addresses = append(addresses, e.address)
	}
	return addresses
}
