"""Executes the first argument, and then prints the value of each line of input."""

import sys

from calls import EPOLL_WAIT, Call, call_kernel, print_value, read_line

variables = {"call_kernel": call_kernel, "print_value": print_value}
variables |= {"Call": Call, "EPOLL_WAIT": EPOLL_WAIT}
exec("import ctypes, os, resource, signal, socket, subprocess, threading, time", variables)
exec(sys.argv[1], variables)
print_value("started")
while expression := read_line():
    print_value(eval(expression, variables))
