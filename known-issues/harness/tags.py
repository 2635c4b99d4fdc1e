"""Datasets whose readings have a heading."""
from harness.cluster import Node


def declare(node: Node, dataset: str) -> None:
    node.must("PUT", f"/v1/datasets/{dataset}/tags", '{"heading": "angle"}')


def northbound(node: Node, dataset: str) -> int:
    return int(node.must("GET", f"/v1/datasets/{dataset}/aggregate?where=heading:315..45").json()["windows"][0]["count"])
