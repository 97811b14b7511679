# One flapping route can put a VXLAN leaf's agent far behind (open)

- **Found by** the model tester `sexton`. b4c8d502 made it.
- **It shows** as reports that are 30 s late or more, and a page for a blind spot. It takes 100,000 routes, and a port with only one or two of a daemon's routes whose neighbour has `arp_ignore` at 2.
- **Cause.** `discount_hops` only subtracts, so the port's count reaches 0 again and again. Each time all routes are lowered anew.
- **No fix was tried.** It was found too late. The commit stays, since without it a dead tunnel was firmly `delivered`. That is its cost.
- **No test** shows it.
