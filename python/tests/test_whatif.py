"""What-if, from Python and in the console."""

import pytest
from browser import Page
from conftest import ODD_SPINE, route

from hopcheck import Client, Rejected


def test_a_rack_on_one_uplink_needs_new_routes(client: Client) -> None:
    assert {it["outcome"] for it in client.whatif(each="link")} == {"survives"}
    client.submit([route("tor1", 1, 2, "up1")])
    first = client.whatif(each="switch")[0]
    assert (first["fails"], first["outcome"]) == ({"switch": "spine1"}, "needs_new_routes")
    assert client.whatif(drain=["spine1", ODD_SPINE])[0]["outcome"] == "cuts_off"
    with pytest.raises(Rejected, match="there is no switch"):
        client.whatif(drain="leaf*")


def test_the_console_draws_the_path_that_would_break(page: Page, client: Client) -> None:
    client.submit([route("tor1", 1, 2, "up1")])
    page.click("#whatif button")
    page.shows("#whatif-note", "4 tried")
    page.shows("#consequences li", "needs new routeslink tor1 up1 to spine1 t1")
    page.click("#consequences button")
    page.shows("#drawing .end", "delivered")
    page.shows("#witness-title", "What if: link tor1 up1")
    page.type("whatif", drain="leaf*\n")
    page.shows("#whatif-note", "there is no switch")
