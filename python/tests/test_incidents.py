"""Incidents, labels and the summary of the history, from Python and in the console."""

import pytest
from browser import Page
from conftest import Cluster, eventually, route

from hopcheck import Change, Client, Rejected

SHUT: Change = {
    "switch": "tor2",
    "seq": 1,
    "ops": [{"op": "set_port", "port": port, "up": False} for port in ["up1", "up2"]],
}


def test_a_lost_rack_is_an_incident_with_its_labels(client: Client) -> None:
    labels = [{"switch": "tor*", "labels": {"role": "rack"}}]
    client.set_labels(labels)
    assert client.labels() == labels
    with pytest.raises(Rejected, match='no switch "leaf1"'):
        client.set_labels([{"switch": "leaf1", "labels": {}}])
    client.submit([SHUT])
    first = client.incidents()[0]
    assert (first["summary"], first["labels"]) == ("tor2 is cut off", {"role": "rack"})
    assert client.summary(switch="tor2")[0]["ops"] == {"ports_down": 2}


def test_the_console_leads_with_it_and_sums_up(
    page: Page, cluster: Cluster, client: Client
) -> None:
    client.set_labels([{"switch": "tor2", "labels": {"site": "<b>ams</b>"}}])
    client.submit([route("tor1", 1, 2, "up1"), SHUT])
    page.shows("main > section:first-child li", "tor2 is cut off")
    page.click("#incidents button")
    eventually(lambda: page.facts().get("Labels") == "site <b>ams</b>")
    page.click("#sum-up")
    page.shows("#summary", "ports down (2), routes set (1)")
    assert page.texts("b") == []
