# An undeclared interface paged as critical

- **Found by** a model that tried the product as an operator would (row 7.4).
- **How it showed.** A route out of a port that the network doesn't declare fired with `severity` `critical`.
- **Cause.** The severity went by the kind alone.
- **Fix.** It is a `warning` if the only finding is a dead end at an unlinked port. A verdict's one witness can be such a dead end beside a real outage, so dry runs first look for any other finding, up to eight times. A prefix that was or is delivered somewhere stays `critical`, with an alert of its own.
- **Test.** `a_route_out_of_an_undeclared_port_is_a_warning…`.
- **Left.** In the base, such a cause with several destinations is `critical`, since an audit has a witness for only one of them.
- **Cost.** Up to eight dry runs before such an alert.
