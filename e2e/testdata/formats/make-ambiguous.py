"""Usage: make-ambiguous.py VERDICT

Writes 11-ambiguous.zip here, with what the release b01ab46a leaves when its replicas charge ranges differently:
three folders of a killed node, and an archive. It needs redis-py, and the ports 7400, 7500 and 7600.
"""
import contextlib
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time

import redis

verdict, here = os.path.abspath(sys.argv[1]), os.path.dirname(os.path.abspath(__file__))
PAGE = "return redis.call('SSCAN', KEYS[1], ARGV[1], 'COUNT', 100)"
DRAW = "local seat = KEYS[1] .. math.random(1000) redis.call('SET', seat, 'ann') return seat"


def connect():
    return redis.Redis(port=7400, socket_timeout=3)


@contextlib.contextmanager
def node(folder):
    with open('../log', 'w') as log:
        process = subprocess.Popen([verdict, 'serve', '--data', folder], stderr=log)
    while subprocess.run([verdict, 'init', '--groups', '1']).returncode:
        time.sleep(0.2)
    time.sleep(2)
    connect().set('first', 'ann')
    try:
        yield connect()
    finally:
        process.kill()
        process.wait()


def fill(r, members, removed):
    for first in range(0, members, 1000):
        r.sadd('{t}set', *[f'm{i}' for i in range(first, first + 1000)])
    r.srem('{t}set', *[f'm{i}' for i in range(removed)])


def until_stopped(*jobs):
    def repeat(job):
        r = connect()
        with contextlib.suppress(redis.RedisError):
            while 'a replica has stopped' not in open('../log').read():
                job(r)
    threads = [threading.Thread(target=repeat, args=[job]) for job in jobs]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    assert 'a replica has stopped' in open('../log').read()


def scans_after_a_change(r):
    p = r.pipeline(transaction=False).scard('{t}set').delete('{t}set').sadd('{t}set', *range(2000))
    for i in range(random.randrange(200, 480)):
        p.sscan('{t}set', i * 2**48 // 500, count=60).incr('{t}sold')
    p.set('{t}done', 1).execute()


def draw(r, script=DRAW, cursor=0):
    return r.pipeline().eval(PAGE, 1, '{t}set', cursor).eval(script, 1, '{t}seat').execute()


with tempfile.TemporaryDirectory() as work:
    os.mkdir(work + '/out')
    os.chdir(work + '/out')
    with node('pipelines') as r:
        fill(r, 20000, 5000)
        while not any(os.path.getsize('pipelines/snapshots/' + name) > 500000 for name in os.listdir('pipelines/snapshots')):
            r.set('{t}padding', 'x' * 500000)
        time.sleep(2)
        p = r.pipeline(transaction=False)
        for i in range(2000):
            p.sscan('{t}set', i * 2**48 // 2000, count=100).set(f'{{t}}seat{i}', 'ann', nx=True)
        assert all(p.execute()[1::2])

    with node('stopped-by-a-pipeline'):
        until_stopped(scans_after_a_change, lambda r: r.delete('{t}done'), lambda r: r.delete('{t}done'))

    with node('stopped-by-a-draw'):
        until_stopped(*3 * [
            lambda r: r.sadd('{t}set', *[random.getrandbits(32) for _ in range(100)]) if random.randrange(10) else r.delete('{t}set'),
            lambda r: draw(r, DRAW.replace('1000', '2')),
            lambda r: r.delete(f'{{t}}seat{random.choice([1, 2])}'),
        ])

    with node('../archived') as r:
        fill(r, 5000, 500)
        archiver = subprocess.Popen([verdict, 'archive', 'archive'])
        time.sleep(2)
        r.set('sound', 'ann')
        time.sleep(3)
        cursor = 0
        for _ in range(20):
            (cursor, _), seat = draw(r, cursor=cursor)
            r.delete(seat)
        r.set('spoiled', 'ann')
        time.sleep(3)
        archiver.terminate()
        archiver.wait()

    shutil.make_archive(here + '/11-ambiguous', 'zip')
