"""As cut-off-proxy-makes-phantom.py, but the two switches really loop for a second, and nothing says so."""
import os, runpy
os.environ["HIDE"] = "1"
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "cut-off-proxy-makes-phantom.py"))
