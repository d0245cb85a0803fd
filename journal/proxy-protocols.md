# SOCKS4, lookups and plain HTTP

torsocks needs RESOLVE, proxychains defaults to SOCKS4, and wget sends absolute URLs. All three failed.

## Lookups are streams

A pair of control messages would need its own matching, retries, isolation and flow control. As a stream whose target has a
kind, a lookup inherits them all, including another exit after `resolver_failed`. The price is a loopback socket pair at each
end, because the data path takes only TCP sockets. The client parses the answer, so an exit cannot write a SOCKS reply of its choice.
An exit withholds private addresses that its policy does not name.

torsocks cannot reach a `.finch` name, which has no address. Mapping names to virtual addresses, as Tor can, is not built.

## Plain HTTP

The cheap design rewrites the first request, adds `Connection: close` and hands the socket to the data path. A server that ignores
the header then receives the application's next request, with its cookies, whatever host that names. So hyper parses every
request, and reuses the previous stream only for the same host, port and credentials. The request is sent without waiting for the
stream to open.

A body that ends with the connection must not look complete after a reset. The application's socket has a zero linger time until
its last response is whole.

hyper lost data at the ends of connections, and [httparse has replaced it](bugs/f07-plain-http-data-before-reset.md).

## No SOCKS library in the server

`fast-socks5` keeps credentials as `String`, where any bytes must do, and `socks5-proto` rejects an unknown command before reading
its address. Neither has the lookup commands. With the request parsed by hand, the library saved about ten lines of the handshake, so we dropped it.

SOCKS5 has no room for a cause. For the username that `finchway connect` uses, the text follows the failure reply.

## mosh

mosh passes its own `ProxyCommand` on ssh's command line, which wins over any file. It does use `%h`, so the recipe sets a
`HostName` that cannot resolve and gives the proxy `%n`.
